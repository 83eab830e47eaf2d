import type { IncomingMessage, RequestListener, ServerResponse } from "node:http";
import { setTimeout as sleep } from "node:timers/promises";
import type { Browser } from "playwright-core";
import { afterAll, beforeAll, expect, onTestFinished, test, vi } from "vitest";
import type { ClientOptions } from "../src/index.js";
import { launchBrowser, type Service, startServer, startSite } from "./environment.js";

declare const gimbal: typeof import("../src/index.js");

vi.setConfig({ testTimeout: 60_000, hookTimeout: 120_000 });

let site: Service;
let browser: Browser;

beforeAll(async () => {
  [browser, site] = await Promise.all([launchBrowser(), startSite()]);
});
afterAll(() => Promise.all([browser?.close(), site?.stop()]));

const corsHeaders = {
  "Access-Control-Allow-Origin": "*",
  "Access-Control-Allow-Methods": "PUT",
  "Access-Control-Allow-Headers": "Authorization",
};

function storeBlob(request: IncomingMessage, response: ServerResponse): void {
  const body = JSON.stringify({ blob_id: request.url?.slice("/v1/blobs/".length).slice(0, 64) });
  request.resume().on("end", () => response.writeHead(201, corsHeaders).end(body));
}

/** Starts a gateway that answers preflight requests and probes, and passes uploads to `handleUpload`. */
function startGateway(handleUpload: RequestListener): Promise<string> {
  return startUrl((request, response) =>
    request.method === "PUT" ? handleUpload(request, response) : response.writeHead(204, corsHeaders).end(),
  );
}

async function startUrl(handleRequest: RequestListener): Promise<string> {
  const server = await startServer(handleRequest);
  onTestFinished(server.stop);
  return server.url;
}

/** Resolves to the distinct outcomes of concurrent uploads of `sizes`. */
async function putBlobs(url: string | Record<string, string>, options: ClientOptions, sizes: number[]) {
  const page = await browser.newPage();
  onTestFinished(() => page.close());
  await page.goto(site.url);
  const outcomes = await page.evaluate(
    ({ url, options, sizes }) => {
      const client = new gimbal.GimbalClient(url, options);
      const putBlob = (size: number) => client.putBlob(new Blob([new Uint8Array(size)]), { token: "token" });
      return Promise.all(
        sizes.map((size) =>
          putBlob(size).then(
            () => "stored",
            (error) => error.code,
          ),
        ),
      );
    },
    { url, options, sizes },
  );
  return [...new Set(outcomes)];
}

const smallSizes = Array.from({ length: 16 }, (_, index) => index + 1);

// Bug 7268.
test("an upload to a paused gateway fails", async () => {
  const options = { stallTimeoutMs: 500, retryBudgetMs: 0 };
  expect(await putBlobs(await startUrl(() => {}), options, [10])).toEqual(["network"]);

  let isPaused = false;
  const pausedAfterBody = await startUrl((request, response) => {
    isPaused ||= request.method === "PUT";
    isPaused ? request.resume() : response.writeHead(204, corsHeaders).end();
  });
  expect(await putBlobs(pausedAfterBody, options, [16 << 20])).toEqual(["network"]);
});

test("uploads wait for a gateway that stores them, and in the browser's queue", async () => {
  const url = await startGateway((request, response) => {
    const body = JSON.stringify({ blob_id: request.url?.slice("/v1/blobs/".length).slice(0, 64) });
    request.resume().on("end", () => sleep(12_000).then(() => response.writeHead(201, corsHeaders).end(body)));
  });
  const sizes = smallSizes.slice(0, 8).map((size) => size + (4 << 20));
  expect(await putBlobs(url, { stallTimeoutMs: 5000, retryBudgetMs: 0 }, sizes)).toEqual(["stored"]);
});

// Bug 7269.
test("uploads pass a dead gateway and one that is cut off", async () => {
  const urls = {
    g0: await startUrl((_, response) => response.destroy()),
    g1: await startGateway((request, response) =>
      request.resume().on("end", () => response.writeHead(503, corsHeaders).end()),
    ),
    g2: await startGateway(storeBlob),
  };
  expect(await putBlobs(urls, {}, smallSizes)).toEqual(["stored"]);
});

// Bug 7270.
test("the retry budget pauses while an upload sends bytes", async () => {
  let attemptCount = 0;
  const url = await startGateway(async (request, response) => {
    if (++attemptCount > 2) {
      return storeBlob(request, response);
    }
    await sleep(attemptCount === 2 ? 6000 : 0);
    request.resume().on("end", () => response.writeHead(503, corsHeaders).end());
  });
  expect(await putBlobs(url, { retryBudgetMs: 5000 }, [64 << 20])).toEqual(["stored"]);
});
