import { randomBytes } from "node:crypto";
import { blake3 } from "hash-wasm";
import type { Browser, Page } from "playwright-core";
import { afterAll, beforeAll, expect, onTestFinished, test, vi } from "vitest";
import { chunkSize, Router } from "../src/router.js";
import { launchBrowser, type Service, startServer, startSite } from "./environment.js";

declare const gimbal: typeof import("../src/index.js");
declare const client: InstanceType<typeof gimbal.GimbalClient>;

vi.setConfig({ testTimeout: 60_000, hookTimeout: 120_000 });

const names = ["g0", "g1", "g2"];
const router = new Router(Object.fromEntries(names.map((name) => [name, name])));
let site: Service;
let browser: Browser;

beforeAll(async () => {
  [browser, site] = await Promise.all([launchBrowser(), startSite()]);
});
afterAll(() => Promise.all([browser?.close(), site?.stop()]));

type Fault = "paused" | "reset" | "unavailable" | "cut off";

/** Serves `content` from three gateways, and opens a page that has their `client`. */
async function startGateways(content: Buffer, faults: Record<string, Fault> = {}) {
  const requests: string[] = [];
  const urls: Record<string, string> = {};
  for (const name of names) {
    const server = await startServer((request, response) => {
      requests.push(`${name} ${request.headers.range ?? ""}`.trim());
      const headers = { "Access-Control-Allow-Origin": "*", "Access-Control-Expose-Headers": "*" };
      const [, first = "0", last = "Infinity"] = /(\d+)-(\d+)/.exec(request.headers.range ?? "") ?? [];
      const body = content.subarray(Number(first), Number(last) + 1);
      if (faults[name] === "reset") {
        response.destroy();
      } else if (faults[name] === "unavailable" || faults[name] === "cut off") {
        response
          .writeHead(503, { ...headers, "Retry-After": faults[name] === "cut off" ? "1" : "40" })
          .end('{"code":"unavailable"}');
      } else if (!faults[name]) {
        const range = `bytes ${first}-${Number(first) + body.length - 1}/${content.length}`;
        const position = { "Content-Length": body.length, "Content-Range": range };
        response.writeHead(request.headers.range ? 206 : 200, { ...headers, ...position }).end(body);
      }
    });
    onTestFinished(server.stop);
    urls[name] = server.url;
  }
  const page = await browser.newPage();
  onTestFinished(() => page.close());
  await page.goto(site.url);
  await page.evaluate((urls) => void Object.assign(globalThis, { client: new gimbal.GimbalClient(urls) }), urls);
  return { page, urls, requests };
}

function getSize(page: Page, id: string): Promise<number> {
  return page.evaluate(async (id) => (await client.getBlob(id)).size, id);
}

test("the owners are those of the Go package route", () => {
  const owners = Array.from({ length: 24 }, (_, number) => {
    const id = Buffer.from(Array.from({ length: 32 }, (_, index) => 255 - number * index)).toString("hex");
    return router.selectRoute(id, (number % 3) * chunkSize).owner.baseUrl.slice(1);
  });
  expect(owners.join("")).toBe("002121220120101002021200");
  expect(() => new Router({})).toThrow(TypeError);
});

test("each chunk is read from its owner, whose URL an image can use", async () => {
  const content = randomBytes(2 * chunkSize + 8_000_000);
  const id = await blake3(content);
  const { page, urls, requests } = await startGateways(content);
  const owners = [0, 1, 2].map((index) => router.selectRoute(id, index * chunkSize).owner.baseUrl);
  expect(await page.evaluate((id) => client.getUrl(id), id)).toBe(`${urls[owners[0] ?? ""]}/v1/blobs/${id}`);
  expect(await getSize(page, id)).toBe(content.length);
  expect(requests[0]).toBe(owners[0]);
  expect(requests).toContainEqual(expect.stringMatching(`^${owners[1]} bytes=\\d+-${2 * chunkSize - 1}$`));
  expect(requests).toContain(`${owners[2]} bytes=${2 * chunkSize}-${3 * chunkSize - 1}`);
});

test.each<Fault>(["paused", "reset", "unavailable"])("an owner that is %s is hedged, then skipped", async (fault) => {
  const content = randomBytes(1000);
  const id = await blake3(content);
  const { owner, substitute } = router.selectRoute(id, 0);
  const { page, urls, requests } = await startGateways(content, { [owner.baseUrl]: fault });
  expect(await getSize(page, id)).toBe(content.length);
  expect(new Set(requests.splice(0))).toEqual(new Set([owner.baseUrl, substitute?.baseUrl]));
  expect(await page.evaluate((id) => client.getUrl(id), id)).toContain(`${urls[substitute?.baseUrl ?? ""]}/`);
  expect(await getSize(page, id)).toBe(content.length);
  expect(requests).not.toContain(owner.baseUrl);
});

// Bug 7266.
test("a retry asks another substitute", async () => {
  const content = randomBytes(1000);
  const id = await blake3(content);
  const { owner, substitute } = router.selectRoute(id, 0);
  const { page } = await startGateways(content, { [owner.baseUrl]: "cut off", [substitute?.baseUrl ?? ""]: "cut off" });
  expect(await getSize(page, id)).toBe(content.length);
});
