import { execFile, spawn } from "node:child_process";
import { createPublicKey, generateKeyPairSync, sign } from "node:crypto";
import { once } from "node:events";
import { mkdir, mkdtemp, rm, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { dirname, join } from "node:path";
import { promisify } from "node:util";
import { brotliCompressSync, gzipSync } from "node:zlib";
import type { Browser, Frame, Page } from "playwright-core";
import { afterAll, beforeAll, expect, onTestFinished, test, vi } from "vitest";
import { GimbalClient } from "../src/index.js";
import { type Cluster, launchBrowser, startCluster, startSite } from "./environment.js";

declare const gimbal: typeof import("../src/index.js");

vi.setConfig({ testTimeout: 120_000, hookTimeout: 600_000 });

/** Chromium resolves every subdomain of localhost to loopback. */
const domain = "sites.localhost";
const runProgram = promisify(execFile);
let cluster: Cluster;
let browser: Browser;
let directory: string;
let keyPath: string;

/** A WebAssembly module that exports `add(i32, i32)`. */
const wasmModule = Buffer.from(
  "0061736d0100000001070160027f7f017f030201000707010361646400000a09010700200020016a0b",
  "hex",
);
const gameFiles: Record<string, string | Buffer> = {
  "index.html": `<!doctype html><link rel="stylesheet" href="css/Main.css"><script type="module" src="js/main.js"></script>
    <img src="art/h%C3%A9ros%20100%25.svg"><img src="art/雪.svgz">`,
  "css/Main.css": `@import "main.css"; body { color: rgb(1, 2, 3) }`,
  "css/main.css": "body { margin: 7px }",
  "js/main.js": `import { loadModule } from "./lib/load.mjs";
    const sums = [await loadModule("game.wasm.br"), await loadModule("game.wasm.gz")].map(({ add }) => add(40, 2));
    await Promise.all([...document.images].map((image) => image.decode()));
    const { color, margin } = getComputedStyle(document.body);
    document.title = JSON.stringify({ sums, color, margin, widths: [...document.images].map((image) => image.naturalWidth) });`,
  "js/lib/load.mjs": `export const loadModule = async (name) =>
    (await WebAssembly.instantiateStreaming(fetch(new URL("../../" + name, import.meta.url)))).instance.exports;`,
  "art/héros 100%.svg": `<svg xmlns="http://www.w3.org/2000/svg" width="30" height="20"/>`,
  "art/雪.svgz": gzipSync(`<svg xmlns="http://www.w3.org/2000/svg" width="11" height="20"/>`),
  "game.wasm.br": brotliCompressSync(wasmModule),
  "game.wasm.gz": gzipSync(wasmModule),
};

async function writeDirectory(files: Record<string, string | Buffer>): Promise<string> {
  const root = await mkdtemp(join(directory, "site-"));
  for (const [path, content] of Object.entries(files)) {
    await mkdir(dirname(join(root, path)), { recursive: true });
    await writeFile(join(root, path), content);
  }
  return root;
}

async function putSite(root: string, visibility: "public" | "private"): Promise<string> {
  return (await cluster.runCommand("site", "put", root, "--visibility", visibility)).slice(0, 64);
}

function signSiteUrl(id: string, ...flags: string[]): Promise<string> {
  const issuerFlags = ["--issuer", "shop", "--key-file", keyPath, "--owner", "initial"];
  return cluster.runCommand("sign", id, "--site", "--gateway", cluster.edgeUrl, ...issuerFlags, ...flags);
}

async function openPage(url: string): Promise<Page> {
  const page = await browser.newPage();
  onTestFinished(() => page.close());
  await page.goto(url);
  return page;
}

async function expectRunningGame(frame: Page | Frame): Promise<void> {
  await frame.waitForFunction("document.title");
  const expected = { sums: [42, 42], color: "rgb(1, 2, 3)", margin: "7px", widths: [30, 11] };
  expect(JSON.parse(await frame.title())).toEqual(expected);
}

beforeAll(async () => {
  directory = await mkdtemp(join(tmpdir(), "gimbal-sites-"));
  browser = await launchBrowser();
  cluster = await startCluster([], ["--edges", "1", "--site-domain", domain]);
  const { privateKey, publicKey } = generateKeyPairSync("ed25519");
  keyPath = join(directory, "shop.key");
  await writeFile(keyPath, privateKey.export({ type: "pkcs8", format: "pem" }));
  await cluster.addIssuer("shop", publicKey.export({ type: "spki", format: "pem" }).toString());
  const absentUrl = await signSiteUrl("1".repeat(64));
  await vi.waitUntil(async () => (await fetch(absentUrl)).status === 404, 30_000);
});
afterAll(() => Promise.all([browser?.close(), cluster?.stop(), rm(directory, { recursive: true })]));

test("a game runs through an edge in each form of URL, also from the browser's cache", async () => {
  const id = await putSite(await writeDirectory(gameFiles), "private");
  const client = new GimbalClient(cluster.edgeUrl);
  const signedUrls = [await signSiteUrl(id), await signSiteUrl(id, "--site-domain", domain)];
  expect(client.getSiteUrl(id, { token: signedUrls[1]?.split("/")[5], domain })).toBe(signedUrls[1]);
  expect((await fetch(client.getSiteUrl(id))).status).toBe(404);
  const playGame = async (url: string) => {
    const page = await openPage(url);
    await expectRunningGame(page);
    await page.reload();
    await expectRunningGame(page);
  };
  for (const url of signedUrls) {
    await playGame(url);
  }
  await cluster.runCommand("site", "publish", id, "--gateway", cluster.edgeUrl, "--token", cluster.token);
  for (const url of [client.getSiteUrl(id), client.getSiteUrl(id).slice(0, -1), client.getSiteUrl(id, { domain })]) {
    await playGame(url);
  }
});

test.each(["mpegts", "fmp4"])("a private HLS directory of %s segments plays through an edge", async (segmentType) => {
  const root = await writeDirectory({});
  const flags = `-v error -f lavfi -i testsrc=duration=3:size=160x120:rate=10 -f lavfi -i sine=duration=3 -c:v libx264
    -pix_fmt yuv420p -g 10 -c:a aac -f hls -hls_time 1 -hls_playlist_type vod -hls_segment_type ${segmentType}
    -master_pl_name master.m3u8 -var_stream_map v:0,a:0 stream_%v/index.m3u8`;
  await runProgram("ffmpeg", flags.split(/\s+/), { cwd: root });
  const id = await putSite(root, "private");
  const player = await startSite();
  onTestFinished(() => player.stop());
  const page = await openPage(player.url);
  const playStream = (rootUrl: string) =>
    page.evaluate(async (src) => {
      const video = Object.assign(document.createElement("video"), { src, muted: true, autoplay: true });
      await new Promise((resolve) =>
        Object.assign(document.body.appendChild(video), { onended: resolve, onerror: resolve }),
      );
      return { hasEnded: video.ended, width: video.videoWidth, seconds: Math.round(video.currentTime) };
    }, `${rootUrl}master.m3u8`);
  expect(await playStream(await signSiteUrl(id))).toEqual({ hasEnded: true, width: 160, seconds: 3 });
  expect(await playStream(new GimbalClient(cluster.edgeUrl).getSiteUrl(id))).toMatchObject({ hasEnded: false });
});

test("a site's script reads neither another site's storage nor the API's origin", async () => {
  const client = new GimbalClient(cluster.edgeUrl);
  const storeSite = async (title: string) =>
    putSite(await writeDirectory({ "index.html": `<title>${title}</title>` }), "public");
  const [first, second] = [await storeSite("first"), await storeSite("second")];
  const page = await openPage(client.getSiteUrl(first, { domain }));
  const readStorage = () => page.evaluate(() => [localStorage.save, document.cookie]);
  const readFrameTitle = (src: string) =>
    page.evaluate(async (src) => {
      const frame = Object.assign(document.createElement("iframe"), { src });
      await new Promise((onload) => Object.assign(document.body.appendChild(frame), { onload }));
      return frame.contentWindow?.document.title;
    }, src);
  await page.evaluate(`localStorage.save = "level 3"; document.cookie = "player=ada"`);
  await page.reload();
  expect(await readStorage()).toEqual(["level 3", "player=ada"]);
  expect(await readFrameTitle("index.html")).toBe("first");

  const foreignUrls = [client.getSiteUrl(first, { domain }), client.getSiteUrl(first), `${cluster.edgeUrl}/healthz`];
  await page.goto(client.getSiteUrl(second, { domain }));
  expect(await readStorage()).toEqual([undefined, ""]);
  for (const path of ["/healthz", `/v1/blobs/${first}`, `/v1/sites/${first}/`]) {
    expect(await page.evaluate(async (path) => (await fetch(path)).status, path)).toBe(404);
  }
  for (const url of foreignUrls) {
    await expect(readFrameTitle(url)).rejects.toThrow("SecurityError");
  }

  await page.goto(client.getSiteUrl(second));
  expect(await page.evaluate("origin")).toBe("null");
  for (const script of ["localStorage", "document.cookie", `indexedDB.open("a")`, "navigator.serviceWorker"]) {
    await expect(page.evaluate(script)).rejects.toThrow("SecurityError");
  }
  for (const url of foreignUrls) {
    await expect(readFrameTitle(url)).rejects.toThrow("SecurityError");
  }
});

test("the browser and the command give a directory the same ID, and the browser sends only new content", async () => {
  const paths = [
    "10",
    "9",
    "a/b",
    "a.b",
    '<&>\u2028"',
    "😀.PNG",
    "～.js.GZ",
    "a.tar.gz",
    "dump.gz",
    ".br",
    "x.y/z",
    "__proto__",
  ];
  const files = Object.fromEntries(paths.map((path) => [path, `content of ${path}`]));
  const origin = await startSite();
  onTestFinished(() => origin.stop());
  const page = await openPage(origin.url);
  let uploadCount = 0;
  page.on("request", (request) => void (request.method() === "PUT" && uploadCount++));
  const putPaths = (paths: string[]) =>
    page.evaluate(
      async ({ url, token, paths }) => {
        const files = new Map(paths.map((path) => [path, new Blob([`content of ${path}`])]));
        return (await new gimbal.GimbalClient(url).putSite(files, { token, visibility: "public" })).id;
      },
      { url: cluster.edgeUrl, token: cluster.token, paths },
    );
  expect(await putPaths(paths)).toBe(await putSite(await writeDirectory(files), "public"));
  await putPaths([...paths, "new"]);
  expect(uploadCount).toBe(paths.length + 2);
  for (const invalid of [
    [],
    ["../a"],
    ["/a"],
    ["a//b"],
    ["a\\b"],
    ["a\n"],
    ["\ud800"],
    ["a", "a/b"],
    ["é".repeat(513)],
  ]) {
    await expect(putPaths(invalid)).rejects.toThrow(/TypeError|RangeError/);
  }
});

// Bugs 7252 and 7255.
test("the browser omits hidden files, and lets no file expire before its site", async () => {
  const origin = await startSite();
  onTestFinished(() => origin.stop());
  const page = await openPage(origin.url);
  const paths = ["page", ".well-known/a", ".env", "lib/.git/config"];
  const putPaths = (ttl: string, includeHidden = false) =>
    page.evaluate(
      async ({ url, paths, options }) => {
        const files = new Map(paths.map((path) => [path, new Blob([`expiring ${path}`])]));
        return new gimbal.GimbalClient(url).putSite(files, { ...options, visibility: "public" });
      },
      { url: cluster.url, paths, options: { token: cluster.token, ttl, includeHidden } },
    );
  const { id, skippedPaths, expiresAt } = await putPaths("1h");
  expect(skippedPaths).toEqual(paths.slice(2));
  const manifest = await (await fetch(`${cluster.url}/v1/blobs/${id}`)).json();
  expect(Object.keys(manifest.files)).toEqual([".well-known/a", "page"]);
  const sendRequest = (method: string, suffix: string) =>
    fetch(`${cluster.url}/v1/blobs/${manifest.files.page.blob_id}${suffix}?reference=site/${id}`, {
      method,
      headers: { Authorization: `Bearer ${cluster.token}` },
    });
  const getFileExpiryMs = async () => Date.parse((await (await sendRequest("GET", "/certificate")).json()).expires_at);
  expect(await getFileExpiryMs()).toBeGreaterThanOrEqual(Number(expiresAt));

  expect((await sendRequest("DELETE", "")).status).toBe(204);
  expect((await putPaths("10m")).expiresAt).toEqual(expiresAt);
  expect(await getFileExpiryMs()).toBeGreaterThanOrEqual(Number(expiresAt));
  expect((await putPaths("10m", true)).skippedPaths).toEqual([]);
});

// Bug 7583.
test("a token that may not read renews a site's file without another upload", async () => {
  const origin = await startSite();
  onTestFinished(() => origin.stop());
  const page = await openPage(origin.url);
  const { privateKey } = generateKeyPairSync("ed25519");
  const publicKeyPath = join(directory, "uploads.pub");
  await writeFile(publicKeyPath, createPublicKey(privateKey).export({ type: "spki", format: "pem" }));
  await cluster.runCommand("issuer", "add", "uploads", "--public-key", publicKeyPath);
  const claims = { iss: "uploads", sub: "ada", scope: "write delete", exp: Math.floor(Date.now() / 1000) + 600 };
  const message = [{ alg: "EdDSA" }, claims].map((part) => Buffer.from(JSON.stringify(part)).toString("base64url"));
  const token = [...message, sign(null, Buffer.from(message.join(".")), privateKey).toString("base64url")].join(".");
  const headers = { Authorization: `Bearer ${token}` };
  await vi.waitUntil(async () => (await fetch(`${cluster.url}/v1/token`, { headers })).ok, 60_000);
  const putPage = (ttl: string) =>
    page.evaluate(
      ({ url, options }) =>
        new gimbal.GimbalClient(url).putSite(new Map([["page", new Blob(["renewed"])]]), {
          ...options,
          visibility: "public",
        }),
      { url: cluster.url, options: { token, ttl } },
    );
  const { id, expiresAt } = await putPage("1h");
  const manifest = await (await fetch(`${cluster.url}/v1/blobs/${id}`)).json();
  const fileUrl = `${cluster.url}/v1/blobs/${manifest.files.page.blob_id}`;
  expect((await fetch(`${fileUrl}?reference=site/${id}`, { method: "DELETE", headers })).status).toBe(204);

  let uploadCount = 0;
  page.on("response", (response) => {
    uploadCount += Number(response.request().method() === "PUT" && response.url().startsWith(fileUrl) && response.ok());
  });
  await putPage("10m");
  expect(uploadCount).toBe(1);
  const certificate = await (await fetch(`${fileUrl}/certificate?reference=site/${id}`, { headers })).json();
  expect(Date.parse(certificate.expires_at)).toBeGreaterThanOrEqual(Number(expiresAt));
});

test("in the example, a creator uploads a game, and a buyer's URL works from the launch time on", async () => {
  const executable = join(directory, "game-launch");
  await runProgram("go", ["build", "-o", executable, "../examples/game-launch"]);
  const flags = ["-port", "0", "-gateway", cluster.edgeUrl, "-site-domain", domain, "-key-file", keyPath];
  const shop = spawn(executable, [...flags, "-bundle", "dist/gimbal.min.js"]);
  onTestFinished(() => void shop.kill());
  const page = await openPage(String(await once(shop.stderr, "data")).replace(/.* open |\n/g, ""));
  const root = await writeDirectory({ ...gameFiles, "edition.txt": "for sale" });
  const buyGame = async (delaySeconds: number) => {
    await page.reload();
    await page.getByLabel("Launch").fill(String(delaySeconds));
    await page.getByLabel("Directory").setInputFiles(root);
    await page.getByText("Stored as site").waitFor();
    const firstPoll = page.waitForResponse((response) => response.request().method() === "HEAD");
    await page.getByRole("button", { name: "Buy" }).click();
    return (await firstPoll).status();
  };
  expect(await buyGame(3600)).toBe(401);
  await buyGame(3);
  await page.getByText("Launched").waitFor();
  await expectRunningGame(await vi.waitUntil(() => page.frame({ url: /\/sites\// }), 30_000));
});
