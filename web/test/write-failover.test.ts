import type { Browser } from "playwright-core";
import { afterAll, beforeAll, expect, onTestFinished, test, vi } from "vitest";
import { launchBrowser, type Service, startServer, startSite } from "./environment.js";

declare const gimbal: typeof import("../src/index.js");

vi.setConfig({ testTimeout: 120_000, hookTimeout: 120_000 });

let site: Service;
let browser: Browser;

beforeAll(async () => {
  [browser, site] = await Promise.all([launchBrowser(), startSite()]);
});
afterAll(() => Promise.all([browser?.close(), site?.stop()]));

const corsHeaders = {
  "Access-Control-Allow-Origin": "*",
  "Access-Control-Allow-Methods": "PUT",
  "Access-Control-Allow-Headers": "Authorization, X-Verify-Slivers",
};
const fileCount = 100;

/** Starts a gateway that adds the IDs of its uploads to `storedIds`, and answers only its first `requestLimit` requests. */
async function startGateway(storedIds: string[], requestLimit: number, storageDelayMs = 0): Promise<string> {
  let requestCount = 0;
  const server = await startServer((request, response) => {
    if (++requestCount > requestLimit) {
      return;
    }
    if (request.method !== "PUT") {
      response.writeHead(request.method === "POST" ? 404 : 204, corsHeaders).end();
      return;
    }
    const id = request.url?.slice("/v1/blobs/".length).slice(0, 64) ?? "";
    storedIds.push(id);
    const sendResponse = () => response.writeHead(201, corsHeaders).end(JSON.stringify({ blob_id: id }));
    request.resume().on("end", () => setTimeout(sendResponse, storageDelayMs));
  });
  onTestFinished(server.stop);
  return server.url;
}

/** The stall timeout exceeds the test's timeout, so only a failover can end a request to a paused gateway. */
async function putSite(urls: string[], fileCount: number): Promise<void> {
  const page = await browser.newPage();
  onTestFinished(() => page.close());
  await page.goto(site.url);
  await page.evaluate(
    async ({ urls, fileCount }) => {
      const client = new gimbal.GimbalClient(Object.fromEntries(urls.entries()), { stallTimeoutMs: 600_000 });
      const files = new Map(Array.from({ length: fileCount }, (_, index) => [`${index}.txt`, new Blob([`${index}`])]));
      await client.putSite(files, { token: "token", visibility: "public" });
    },
    { urls, fileCount },
  );
}

// Bug 8340.
test.each([
  ["one of three gateways is paused", [0, Infinity, Infinity]],
  ["one of two gateways pauses during the call", [23, Infinity]],
  ["two of three gateways are paused", [0, 0, Infinity]],
])("putSite needs no stall timeout if %s", async (_, requestLimits) => {
  const storedIds: string[] = [];
  await putSite(await Promise.all(requestLimits.map((limit) => startGateway(storedIds, limit))), fileCount);
  expect(new Set(storedIds).size).toBe(fileCount + 1);
});

test("an upload stays at a slow gateway that answers probes", async () => {
  const storedIds: string[] = [];
  await putSite(await Promise.all([0, 1].map(() => startGateway(storedIds, Infinity, 3000))), 1);
  expect(storedIds).toHaveLength(2);
});
