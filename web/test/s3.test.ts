import { execFile, spawn } from "node:child_process";
import { createHash, randomBytes } from "node:crypto";
import { once } from "node:events";
import { mkdtemp, readFile, rm, writeFile } from "node:fs/promises";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { promisify } from "node:util";
import { blake3 } from "hash-wasm";
import type { Browser } from "playwright-core";
import { afterAll, beforeAll, expect, onTestFinished, test, vi } from "vitest";
import { type Cluster, launchBrowser, startCluster } from "./environment.js";

vi.setConfig({ testTimeout: 600_000, hookTimeout: 600_000 });

const runProgram = promisify(execFile);
let cluster: Cluster;
let browser: Browser;

beforeAll(async () => {
  browser = await launchBrowser();
  cluster = await startCluster(["../cmd/gimbal-s3"]);
});
afterAll(() => Promise.all([browser?.close(), cluster?.stop()]));

async function sendSignedPut(path: string, body: string | Buffer, ...headers: string[]) {
  const { url, access_key, secret_key } = cluster.s3;
  const checksum = createHash("md5").update(body).digest("base64");
  headers.push("x-amz-content-sha256: UNSIGNED-PAYLOAD", `content-md5: ${checksum}`);
  const signature = ["--aws-sigv4", "aws:amz:us-east-1:s3", "--user", `${access_key}:${secret_key}`];
  const request = ["-X", "PUT", "--data-binary", "@-", ...headers.flatMap((header) => ["-H", header]), url + path];
  const curl = runProgram("curl", ["-sS", "--fail", ...signature, ...request]);
  curl.child.stdin?.end(body);
  await curl;
}

test("the example page resumes an upload after a cut, a reload and a lost completion, and the object can be published", async () => {
  const directory = await mkdtemp(join(tmpdir(), "gimbal-upload-"));
  onTestFinished(() => rm(directory, { recursive: true }));
  const [executable, path] = [join(directory, "browser-upload"), join(directory, "asset.bin")];
  const [partCount, content] = [10, randomBytes(9 * 8 * 1024 * 1024 + 1)];
  await writeFile(path, content);
  await runProgram("go", ["build", "-o", executable, "../examples/browser-upload"]);
  const { url, access_key, secret_key } = cluster.s3;
  const env = { AWS_ENDPOINT_URL: url, AWS_ACCESS_KEY_ID: access_key, AWS_SECRET_ACCESS_KEY: secret_key };
  const server = spawn(executable, ["-port", "0", "drafts"], { env });
  onTestFinished(() => void server.kill());
  const origin = String(await once(server.stderr, "data")).replace(/.* open |\n/g, "");
  await sendSignedPut("/drafts", "");
  const rule = `<AllowedOrigin>${origin}</AllowedOrigin><AllowedMethod>PUT</AllowedMethod>`;
  await sendSignedPut("/drafts?cors=", `<CORSConfiguration><CORSRule>${rule}</CORSRule></CORSConfiguration>`);

  const context = await browser.newContext();
  const page = await context.newPage();
  page.setDefaultTimeout(120_000);
  const getPartNumber = (url: string) => new URL(url).searchParams.get("partNumber");
  const storedParts = new Set<string | null>();
  const repeatedParts: unknown[] = [];
  page.on("request", (request) => {
    if (request.method() === "PUT" && storedParts.has(getPartNumber(request.url()))) {
      repeatedParts.push(getPartNumber(request.url()));
    }
  });
  page.on("response", (response) => {
    if (response.request().method() === "PUT" && response.ok()) {
      storedParts.add(getPartNumber(response.url()));
    }
  });
  // The limited rate keeps parts in flight when the network is cut.
  const session = await context.newCDPSession(page);
  const setNetwork = (offline: boolean, uploadThroughput: number) =>
    session.send("Network.emulateNetworkConditions", { offline, uploadThroughput, downloadThroughput: -1, latency: 0 });
  await page.goto(origin);
  await setNetwork(false, 10_000_000);
  await page.getByLabel("File").setInputFiles(path);
  await expect.poll(() => storedParts.size, { timeout: 120_000, interval: 10 }).toBeGreaterThan(1);
  await setNetwork(true, 10_000_000);
  await page.getByText("Retrying").waitFor();
  expect(storedParts.size).toBeLessThan(partCount);

  // The first completion succeeds, but its response is lost.
  await page.route("**/complete", (route) => route.fetch({ timeout: 0 }).then(() => route.abort()), { times: 1 });
  await page.goto("about:blank");
  await setNetwork(false, -1);
  await page.goto(origin);
  await page.getByLabel("File").setInputFiles(path);
  const id = await blake3(content);
  await page.getByText(`Stored as blob ${id}`).waitFor();
  expect(repeatedParts).toEqual([]);

  expect((await fetch(`${cluster.url}/v1/blobs/${id}`)).status).toBe(404);
  await sendSignedPut("/drafts/asset.bin?acl=", "", "x-amz-acl: public-read");
  const published = await fetch(`${cluster.url}/v1/blobs/${id}`);
  expect(content.equals(new Uint8Array(await published.arrayBuffer()))).toBe(true);
});

test.each([
  ["text/html", "<p>loaded</p><script>document.querySelector('p').remove()</script>"],
  [
    "image/svg+xml",
    `<svg xmlns="http://www.w3.org/2000/svg"><text>loaded</text><script>document.querySelector('text').remove()</script></svg>`,
  ],
])("an object of type %s runs no script and has no origin", async (type, markup) => {
  await sendSignedPut("/pages", "", "x-amz-acl: public-read");
  await sendSignedPut("/pages/page", markup, `content-type: ${type}`);
  const page = await browser.newPage();
  await page.goto(`${cluster.s3.url}/pages/page`);
  expect(await page.evaluate(() => [origin, document.querySelector("p, text")?.textContent])).toEqual([
    "null",
    "loaded",
  ]);
});

test.each(["webm", "ogg"])("a %s object plays when its URL is opened, also after a revalidation", async (format) => {
  const directory = await mkdtemp(join(tmpdir(), "gimbal-media-"));
  onTestFinished(() => rm(directory, { recursive: true }));
  const path = join(directory, `clip.${format}`);
  await runProgram("ffmpeg", ["-f", "lavfi", "-i", format === "webm" ? "testsrc" : "sine", "-t", "1", path]);
  await sendSignedPut("/media", "", "x-amz-acl: public-read");
  const type = format === "webm" ? "video/webm" : "audio/ogg";
  await sendSignedPut(`/media/${format}`, await readFile(path), `content-type: ${type}`);
  const page = await browser.newPage();
  for (let visitCount = 0; visitCount < 2; visitCount++) {
    await page.goto(`${cluster.s3.url}/media/${format}`);
    const getDuration = () => page.evaluate(() => document.querySelector("video")?.duration);
    await expect.poll(getDuration, { timeout: 60_000 }).toBeGreaterThan(0);
  }
});

test("a script of another origin reads a cached object, a range and a refusal", async () => {
  const page = await browser.newPage();
  const server = createServer((_, response) => response.end("<p>application</p>")).listen(0, "127.0.0.1");
  onTestFinished(() => void server.close());
  await once(server, "listening");
  const origin = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
  await sendSignedPut("/assets", "", "x-amz-acl: public-read");
  const rule = `<AllowedOrigin>${origin}</AllowedOrigin><AllowedMethod>GET</AllowedMethod>`;
  await sendSignedPut("/assets?cors=", `<CORSConfiguration><CORSRule>${rule}</CORSRule></CORSConfiguration>`);
  await sendSignedPut("/assets/key", "content", "cache-control: max-age=600");
  await page.goto(origin);
  const results = await page.evaluate(async (url) => {
    // Like an image element, this caches a response without CORS headers.
    await fetch(url, { mode: "no-cors" });
    const whole = await (await fetch(url)).text();
    const range = await fetch(url, { headers: { Range: "bytes=1-2" } });
    return [whole, range.headers.get("Content-Range"), (await fetch(`${url}?session`)).status];
  }, `${cluster.s3.url}/assets/key`);
  expect(results).toEqual(["content", "bytes 1-2/7", 501]);
});
