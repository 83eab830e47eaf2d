import { execFileSync } from "node:child_process";
import { randomBytes } from "node:crypto";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import type { ServerResponse } from "node:http";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { Readable } from "node:stream";
import { setTimeout as delay } from "node:timers/promises";
import { createBLAKE3 } from "hash-wasm";
import type { Browser, Page } from "playwright-core";
import { afterAll, afterEach, beforeAll, beforeEach, expect, onTestFinished, test, vi } from "vitest";
import type { ClientOptions, GimbalError, Progress } from "../src/index.js";
import { type Cluster, launchBrowser, type Service, startCluster, startServer, startSite } from "./environment.js";
import { createImage, loadImage, seekVideo } from "./media.js";

declare const gimbal: typeof import("../src/index.js");

vi.setConfig({ testTimeout: 60_000, hookTimeout: 600_000 });

const content = randomBytes(3_000_001);
let cluster: Cluster;
let site: Service;
let browser: Browser;
let page: Page;
let id: string;

beforeAll(async () => {
  browser = await launchBrowser();
  site = await startSite();
  cluster = await startCluster();
  id = await cluster.putBlob(content);
});
afterAll(() => Promise.all([browser?.close(), site?.stop(), cluster?.stop()]));
beforeEach(async () => {
  page = await browser.newPage();
  await page.goto(site.url);
});
afterEach(() => page.close());

/** Downloads in the page, and returns the SHA-256 of the content or the error code. */
function downloadBlob(url: string, id: string, options: ClientOptions = {}) {
  return page.evaluate(
    async ({ url, id, options }) => {
      const progress: Progress[] = [];
      try {
        const blob = await new gimbal.GimbalClient(url, options).getBlob(id, { onProgress: (p) => progress.push(p) });
        const hash = [...new Uint8Array(await crypto.subtle.digest("SHA-256", await blob.arrayBuffer()))];
        return { hash, type: blob.type, progress };
      } catch (error) {
        return { code: (error as GimbalError).code ?? String(error), progress };
      }
    },
    { url, id, options },
  );
}

async function computeHash(bytes: Uint8Array): Promise<number[]> {
  return [...new Uint8Array(await crypto.subtle.digest("SHA-256", new Uint8Array(bytes)))];
}

interface Exchange {
  index: number;
  status: number;
  headers: Record<string, string>;
  body: Buffer;
  response: ServerResponse;
}

function forwardResponse({ status, headers, body, response }: Exchange): void {
  response.writeHead(status, headers).end(body);
}

/** Starts a proxy of the gateway in which `respond` decides what the browser receives. */
async function startProxy(respond: (exchange: Exchange) => void, forwardsRange = true) {
  const requests: { method?: string; range?: string; timeMs: number }[] = [];
  const proxy = await startServer(async (request, response) => {
    const { range } = request.headers;
    const index = requests.push({ method: request.method, range, timeMs: performance.now() }) - 1;
    const upstream = await fetch(cluster.url + request.url, { headers: range && forwardsRange ? { range } : {} });
    const headers: Record<string, string> = {};
    upstream.headers.forEach((value, name) => {
      headers[name] = value;
    });
    respond({ index, status: upstream.status, headers, body: Buffer.from(await upstream.arrayBuffer()), response });
  });
  onTestFinished(proxy.stop);
  return { url: proxy.url, requests };
}

function refuseRequest({ headers, response }: Exchange, retryAfter: string): void {
  response.writeHead(503, {
    ...headers,
    "content-length": "0",
    "cache-control": "no-store",
    "retry-after": retryAfter,
  });
  response.end();
}

test.each([0, 1, 20_000_000])("downloads and verifies %i bytes from another origin", async (size) => {
  const bytes = randomBytes(size);
  const result = await downloadBlob(cluster.url, (await cluster.putBlob(bytes)).toUpperCase());
  expect(result.hash).toEqual(await computeHash(bytes));
  expect(result.progress.at(-1)).toEqual({ receivedBytes: size, totalBytes: size });
});

test("the bundle has at most 38 KB", () => {
  expect(Math.round(readFileSync("dist/gimbal.min.js").length / 1024)).toBeLessThanOrEqual(38);
});

test("rejects altered bytes", async () => {
  const proxy = await startProxy((exchange) => forwardResponse({ ...exchange, body: alterByte(exchange.body) }));
  expect((await downloadBlob(proxy.url, id)).code).toBe("mismatch");
});

test("replaces altered bytes in the HTTP cache", async () => {
  const proxy = await startProxy((exchange) =>
    forwardResponse({ ...exchange, body: exchange.index === 0 ? alterByte(exchange.body) : exchange.body }),
  );
  expect((await downloadBlob(proxy.url, id)).hash).toEqual(await computeHash(content));
});

function alterByte(body: Buffer): Buffer {
  body.writeUInt8(body.readUInt8(1_234_567) ^ 1, 1_234_567);
  return body;
}

test.each([
  { fault: "reset", forwardsRange: true },
  { fault: "stall", forwardsRange: true },
  { fault: "reset", forwardsRange: false },
])("resumes after a $fault, forwardsRange=$forwardsRange", async ({ fault, forwardsRange }) => {
  const proxy = await startProxy((exchange) => {
    const { index, status, headers, body, response } = exchange;
    if (index > 0) {
      return forwardResponse(exchange);
    }
    response.writeHead(status, headers).write(body.subarray(0, 2_900_000), () => {
      if (fault === "reset") {
        setTimeout(() => response.destroy(), 300);
      }
    });
  }, forwardsRange);
  const result = await downloadBlob(proxy.url, id, { stallTimeoutMs: 2000 });
  expect(result.hash).toEqual(await computeHash(content));
  expect(proxy.requests[1]).toMatchObject({ method: "GET", range: expect.stringMatching(/^bytes=[1-9]/) });
  const receivedBytes = result.progress.map((progress) => progress.receivedBytes);
  expect(receivedBytes).toEqual(receivedBytes.toSorted((a, b) => a - b));
});

test("a request that the browser queues behind slow downloads does not time out", async () => {
  const parts = Array.from({ length: 8 }, (_, index) => randomBytes(30 + index));
  const ids = await Promise.all(parts.map((part) => cluster.putBlob(part)));
  const proxy = await startProxy(async ({ status, headers, body, response }) => {
    response.writeHead(status, headers);
    for (const byte of body) {
      response.write(Buffer.of(byte));
      await delay(200);
    }
    response.end();
  });
  const options = { stallTimeoutMs: 3000, retryBudgetMs: 0 };
  const results = await Promise.all(ids.map((id) => downloadBlob(proxy.url, id, options)));
  expect(results.map((result) => result.hash)).toEqual(await Promise.all(parts.map(computeHash)));
});

test.each(["same-origin", "include"] as const)(
  "a request queued behind the page's own downloads does not time out, credentials=%s",
  async (credentials) => {
    // Requests with credentials share their connections with those to the page's own origin.
    const proxy = await startProxy(async (exchange) => {
      if (!exchange.response.req.url?.includes("?")) {
        return forwardResponse(exchange);
      }
      exchange.response.writeHead(200, exchange.headers).write("partial");
      await delay(10_000);
      exchange.response.destroy();
    });
    if (credentials === "include") {
      await page.route(`${proxy.url}/{,gimbal.js}`, async (route) => {
        const url = route.request().url().replace(proxy.url, site.url);
        await route.fulfill({ response: await route.fetch({ url }) });
      });
      await page.goto(proxy.url);
      await page.unrouteAll();
    }
    await page.evaluate(async (url) => {
      const requests = Array.from({ length: 6 }, (_, index) => fetch(`${url}?${index}`));
      Object.assign(globalThis, { responses: await Promise.all(requests) });
    }, `${proxy.url}/v1/blobs/${id}`);
    const result = await downloadBlob(proxy.url, id, { stallTimeoutMs: 4000, retryBudgetMs: 0 });
    expect(result.hash).toEqual(await computeHash(content));
  },
);

test.each([1, 6])("%i lost requests to a running gateway time out", async (count) => {
  const proxy = await startProxy((exchange) => exchange.status === 404 || forwardResponse(exchange));
  const absentIds = Array.from({ length: count }, (_, index) => `${index}`.repeat(64));
  const options = { stallTimeoutMs: 1000, retryBudgetMs: 0 };
  const results = await Promise.all(absentIds.map((id) => downloadBlob(proxy.url, id, options)));
  expect(results.map((result) => result.code)).toEqual(absentIds.map(() => "network"));
});

test.each([
  { downloadCount: 1, isSameHost: true },
  { downloadCount: 6, isSameHost: false },
])("a lost request times out beside downloads that cannot queue it, %o", async ({ downloadCount, isSameHost }) => {
  const lostId = "f".repeat(64);
  let startedCount = 0;
  let finishedCount = 0;
  let hasTimedOut = false;
  const startSlowProxy = () =>
    startProxy(async ({ headers, response }) => {
      if (response.req.method === "GET" && !response.req.url?.includes(lostId)) {
        response.writeHead(200, { ...headers, "content-length": "300" });
        startedCount++;
        for (let byteCount = 0; byteCount < 300 && !hasTimedOut; byteCount++) {
          response.write("x");
          await delay(100);
        }
        finishedCount++;
        response.destroy();
      }
    });
  const proxy = await startSlowProxy();
  const options = { stallTimeoutMs: 3000, retryBudgetMs: 0 };
  const downloads = Array.from({ length: downloadCount }, (_, index) =>
    downloadBlob(proxy.url, `${index}`.repeat(64), options),
  );
  await vi.waitUntil(() => startedCount >= downloadCount, 20_000);
  const result = await downloadBlob((isSameHost ? proxy : await startSlowProxy()).url, lostId, options);
  expect([result.code, finishedCount]).toEqual(["network", 0]);
  hasTimedOut = true;
  await Promise.all(downloads);
});

test("a lost request to a distant gateway times out", async () => {
  const proxy = await startProxy((exchange) => {
    if (exchange.status !== 404) {
      // Every second probe is as slow as one on a new connection.
      setTimeout(() => forwardResponse(exchange), exchange.index % 3 === 1 ? 500 : 1500);
    }
  });
  const options = { stallTimeoutMs: 2000, retryBudgetMs: 0 };
  expect((await downloadBlob(proxy.url, "0".repeat(64), options)).code).toBe("network");
});

test.each([Infinity, 2 ** 31])("stallTimeoutMs=%d does not abort a request", async (stallTimeoutMs) => {
  const proxy = await startProxy((exchange) => setTimeout(() => forwardResponse(exchange), 200));
  const result = await downloadBlob(proxy.url, id, { stallTimeoutMs, retryBudgetMs: 0 });
  expect(result.hash).toEqual(await computeHash(content));
});

const allowOrigin = "Access-Control-Allow-Origin: *\r\nAccess-Control-Expose-Headers: *\r\n";

test.each([
  { firstIndex: 0, head: `HTTP/1.1 200 OK\r\n${allowOrigin}Cache-Control: max-age=1000\r\nContent-Le` },
  { firstIndex: 0, head: `HTTP/1.1 200 OK\r\n${allowOrigin}Cache-Control: max-age=1000\r\n` },
  { firstIndex: 1, head: `HTTP/1.1 206 Partial Content\r\n${allowOrigin}Content-Ran` },
  { firstIndex: 1, head: `HTTP/1.1 206 Partial Content\r\n${allowOrigin}Content-Range: bytes 1000-3000000/30` },
])("retries a response that ends inside its headers, case %#", async ({ firstIndex, head }) => {
  const proxy = await startProxy((exchange) => {
    const { index, status, headers, body, response } = exchange;
    if (index >= firstIndex + 4) {
      forwardResponse(exchange);
    } else if (index >= firstIndex) {
      response.socket?.end(head);
    } else {
      response.writeHead(status, { ...headers, "cache-control": "no-store" }).write(body.subarray(0, 1000));
      setTimeout(() => response.destroy(), 300);
    }
  });
  expect((await downloadBlob(proxy.url, id)).hash).toEqual(await computeHash(content));
});

test("runs 300 downloads at once", async () => {
  const ids = await Promise.all([600_000, 600_001, 600_002].map((size) => cluster.putBlob(randomBytes(size))));
  const sizes = await page.evaluate(
    async ({ url, ids }) => {
      const client = new gimbal.GimbalClient(url);
      const downloads = Array.from({ length: 100 }, () => ids.map(async (id) => (await client.getBlob(id)).size));
      return [...new Set(await Promise.all(downloads.flat()))];
    },
    { url: cluster.url, ids },
  );
  expect(sizes).toEqual([600_000, 600_001, 600_002]);
});

test("a request that is never answered times out", async () => {
  const proxy = await startProxy(() => {});
  expect((await downloadBlob(proxy.url, id, { stallTimeoutMs: 500, retryBudgetMs: 0 })).code).toBe("network");
});

test("a blob of 600 MiB is readable, or is refused", { timeout: 300_000 }, async () => {
  const [block, blockCount, hasher] = [randomBytes(1 << 20), 600, await createBLAKE3()];
  const blocks = Array.from({ length: blockCount }, () => block);
  const server = await startServer((_, response) => {
    response.writeHead(200, { "Access-Control-Allow-Origin": "*", "Cache-Control": "no-store" });
    Readable.from(blocks).pipe(response);
  });
  onTestFinished(server.stop);
  for (const part of blocks) {
    hasher.update(part);
  }
  // A new profile of Chromium has less space for Blobs than this one needs.
  const newBrowser = await launchBrowser();
  onTestFinished(() => newBrowser.close());
  const newPage = await newBrowser.newPage();
  await newPage.goto(site.url);
  const outcome = await newPage.evaluate(
    ({ url, id }) =>
      new gimbal.GimbalClient(url).getBlob(id).then(
        async (blob) => (await blob.arrayBuffer()).byteLength,
        (error: GimbalError) => error.code,
      ),
    { url: server.url, id: hasher.digest("hex") },
  );
  expect([blockCount * block.length, "too_large"]).toContain(outcome);
});

test("retries no earlier than Retry-After", async () => {
  const proxy = await startProxy((exchange) =>
    exchange.index === 0 ? refuseRequest(exchange, "1") : forwardResponse(exchange),
  );
  expect((await downloadBlob(proxy.url, id)).hash).toEqual(await computeHash(content));
  const [first = 0, second = 0] = proxy.requests.map((request) => request.timeMs);
  expect(second - first).toBeGreaterThanOrEqual(1000);
});

test("stops when the retry budget is spent", async () => {
  const proxy = await startProxy((exchange) => refuseRequest(exchange, "1"));
  expect((await downloadBlob(proxy.url, id, { retryBudgetMs: 2500 })).code).toBe("unavailable");
  expect([2, 3]).toContain(proxy.requests.length);
});

test("aborts while it waits for a retry", async () => {
  const proxy = await startProxy((exchange) => refuseRequest(exchange, "3600"));
  const name = await page.evaluate(
    ({ url, id }) =>
      new gimbal.GimbalClient(url, { retryBudgetMs: 10_000_000 })
        .getBytes(id, { signal: AbortSignal.timeout(500) })
        .catch((error) => error.name),
    { url: proxy.url, id },
  );
  expect(name).toBe("TimeoutError");
});

test("reports absent blobs, large blobs and invalid IDs", async () => {
  expect((await downloadBlob(cluster.url, "0".repeat(64))).code).toBe("not_found");
  expect((await downloadBlob(cluster.url, id, { maxSize: 1000 })).code).toBe("too_large");
  expect((await downloadBlob(cluster.url, "../committee")).code).toContain("64 hexadecimal digits");
});

test("reads a private blob only with its owner's token", async () => {
  const id = await cluster.putBlob(Buffer.from("private"), "?visibility=private");
  const outcomes = await page.evaluate(
    async ({ url, id, tokens }) => {
      const outcomes = [];
      for (const token of tokens) {
        const download = new gimbal.GimbalClient(url).getBlob(id, { token });
        outcomes.push(await download.then((blob) => blob.text()).catch((error: GimbalError) => error.code));
      }
      return outcomes;
    },
    { url: cluster.url, id, tokens: [cluster.token, undefined, "wrong"] },
  );
  expect(outcomes).toEqual(["private", "not_found", "unauthorized"]);
});

test.each(["text/html", "image/svg+xml"])("does not give a Blob the active type %s", async (type) => {
  const proxy = await startProxy((exchange) =>
    forwardResponse({ ...exchange, headers: { ...exchange.headers, "content-type": type } }),
  );
  expect((await downloadBlob(proxy.url, id)).type).toBe("application/octet-stream");
});

test("a plain img loads", async () => {
  const imageId = await cluster.putBlob(
    Uint8Array.from(await page.evaluate(createImage, [30, 20] as [number, number])),
  );
  const url = await page.evaluate(({ url, id }) => new gimbal.GimbalClient(url).getUrl(id, "a b#.png"), {
    url: cluster.url,
    id: imageId,
  });
  expect(await page.evaluate(loadImage, url)).toEqual([30, 20]);
  expect((await downloadBlob(cluster.url, imageId)).type).toBe("image/png");
});

test("an uploaded page is downloaded, not rendered", async () => {
  const pageId = await cluster.putBlob(Buffer.from("<!doctype html><script>alert(1)</script>"));
  await expect(page.goto(`${cluster.url}/v1/blobs/${pageId}/index.html`)).rejects.toThrow("Download is starting");
});

/** Encodes 30 s of red and 30 s of blue. The noise makes it too large for the browser to preload. */
function createVideo(): Buffer {
  const directory = mkdtempSync(join(tmpdir(), "gimbal-video-"));
  onTestFinished(() => rmSync(directory, { recursive: true }));
  const source = "color=red:s=320x240:r=5:d=60,drawbox=c=blue:t=fill:enable='gte(t,30)',noise=c0s=30:c0f=t";
  const encoder = ["-c:v", "libx264", "-preset", "ultrafast", "-qp", "10", "-g", "5", "-movflags", "faststart"];
  execFileSync("ffmpeg", ["-v", "error", "-f", "lavfi", "-i", source, ...encoder, join(directory, "video.mp4")]);
  return readFileSync(join(directory, "video.mp4"));
}

test("a plain video seeks with a range request", async () => {
  const video = createVideo();
  const url = `${cluster.url}/v1/blobs/${await cluster.putBlob(video)}`;
  const offsets: number[] = [];
  page.on("response", (response) => {
    offsets.push(Number(/^bytes (\d+)-/.exec(response.headers()["content-range"] ?? "")?.[1] ?? 0));
  });
  const { seconds, color } = await page.evaluate(seekVideo, [url, 55] as [string, number]);
  expect(seconds).toBe(55);
  const [red = 0, , blue = 0] = color;
  expect(blue - red).toBeGreaterThan(100);
  expect(Math.max(...offsets)).toBeGreaterThan(video.length / 2);
});
