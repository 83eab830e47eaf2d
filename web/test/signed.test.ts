import { generateKeyPairSync, randomBytes, sign } from "node:crypto";
import type { Browser, Page } from "playwright-core";
import { afterAll, beforeAll, expect, test, vi } from "vitest";
import type { GimbalError } from "../src/index.js";
import { type Cluster, launchBrowser, type Service, startCluster, startServer, startSite } from "./environment.js";
import { createImage, loadImage } from "./media.js";

declare const gimbal: typeof import("../src/index.js");

vi.setConfig({ testTimeout: 60_000, hookTimeout: 600_000 });

const { privateKey, publicKey } = generateKeyPairSync("ec", { namedCurve: "P-256" });
let cluster: Cluster;
let site: Service;
let browser: Browser;
let page: Page;

function signToken(claims: object): string {
  const payload = { iss: "shop", sub: "Zoë", exp: Math.floor(Date.now() / 1000) + 600, ...claims };
  const text = [{ alg: "ES256" }, payload]
    .map((part) => Buffer.from(JSON.stringify(part)).toString("base64url"))
    .join(".");
  const signature = sign("sha256", Buffer.from(text), { key: privateKey, dsaEncoding: "ieee-p1363" });
  return `${text}.${signature.toString("base64url")}`;
}

beforeAll(async () => {
  browser = await launchBrowser();
  site = await startSite();
  cluster = await startCluster([], ["--edges", "1"]);
  await cluster.addIssuer("shop", publicKey.export({ type: "spki", format: "pem" }).toString());
  const headers = { Authorization: `Bearer ${signToken({ scope: "read" })}` };
  await vi.waitUntil(async () => (await fetch(`${cluster.edgeUrl}/v1/token`, { headers })).ok, 30_000);
  page = await browser.newPage();
  await page.goto(site.url);
});
afterAll(() => Promise.all([browser?.close(), site?.stop(), cluster?.stop()]));

/** Uploads `bytes` privately, `repeatCount` times in a row, and returns the result or the error code. */
function uploadBlob(url: string, token: string, bytes: Uint8Array, repeatCount = 1) {
  return page.evaluate(
    async ({ url, token, bytes, repeatCount }) => {
      const content = new Blob(Array(repeatCount).fill(new Uint8Array(bytes)));
      let sentBytes = 0;
      try {
        const stored = await new gimbal.GimbalClient(url).putBlob(content, {
          token,
          visibility: "private",
          ttl: "1h",
          onProgress: (progress) => {
            sentBytes = progress.sentBytes;
          },
        });
        return { ...stored, sentBytes, code: undefined };
      } catch (error) {
        return { id: "", code: (error as GimbalError).code ?? String(error) };
      }
    },
    { url, token, bytes: [...bytes], repeatCount },
  );
}

function downloadSize(id: string, token?: string) {
  return page.evaluate(
    ({ url, id, token }) =>
      new gimbal.GimbalClient(url).getBytes(id, { token }).then(
        (bytes) => bytes.length,
        (error: GimbalError) => error.code,
      ),
    { url: cluster.edgeUrl, id, token },
  );
}

test("a creator uploads an image through an edge, and a buyer sees it from the release time on", async () => {
  const image = new Uint8Array(await page.evaluate(createImage, [30, 20] as [number, number]));
  const stored = await uploadBlob(cluster.edgeUrl, signToken({ scope: "write", max_size: image.length }), image);
  expect(stored).toMatchObject({ owner: "Zoë", visibility: "private", size: image.length, sentBytes: image.length });
  const getSignedUrl = (token: string) =>
    page.evaluate(({ url, id, token }) => new gimbal.GimbalClient(url).getSignedUrl(id, token, "a b.png"), {
      url: cluster.edgeUrl,
      id: stored.id,
      token,
    });
  const token = signToken({ scope: "read", blob: stored.id });
  const early = signToken({ scope: "read", blob: stored.id, nbf: Math.floor(Date.now() / 1000) + 300 });
  expect(await page.evaluate(loadImage, await getSignedUrl(token))).toEqual([30, 20]);
  expect(await page.evaluate(async (url) => (await fetch(url)).status, await getSignedUrl(early))).toBe(401);
  expect(await downloadSize(stored.id, token)).toBe(image.length);
  expect(await downloadSize(stored.id, early)).toBe("unauthorized");
  expect(await downloadSize(stored.id, signToken({ scope: "write" }))).toBe("forbidden");
  expect(await downloadSize(stored.id)).toBe("not_found");
});

test.each(["url", "edgeUrl"] as const)("uploads of any size get a clear answer at the %s", async (name) => {
  const [url, bytes] = [cluster[name], randomBytes(1000)];
  for (const repeatCount of [0, 1, 30_000]) {
    const size = bytes.length * repeatCount;
    expect(await uploadBlob(url, signToken({ scope: "write", max_size: size }), bytes, repeatCount)).toMatchObject({
      size,
    });
    const limited = signToken({ scope: "write", max_size: size });
    expect(await uploadBlob(url, limited, bytes, repeatCount + 1)).toMatchObject({ code: "too_large" });
    expect(await uploadBlob(url, signToken({ scope: "read" }), bytes, repeatCount)).toMatchObject({
      code: "forbidden",
    });
  }
});

test("an upload is retried after a refusal, but not after it was superseded", async () => {
  const codes = ["overloaded", "superseded", "overloaded"];
  const gateway = await startServer((request, response) => {
    const headers = {
      "Access-Control-Allow-Origin": "*",
      "Access-Control-Allow-Methods": "PUT",
      "Access-Control-Allow-Headers": "Authorization",
    };
    request.resume().on("end", () => {
      const isPreflight = request.method === "OPTIONS";
      response
        .writeHead(isPreflight ? 204 : 503, headers)
        .end(isPreflight ? "" : JSON.stringify({ code: codes.shift() }));
    });
  });
  expect(await uploadBlob(gateway.url, "token", randomBytes(10))).toMatchObject({ code: "conflict" });
  expect(codes).toEqual(["overloaded"]);
  await gateway.stop();
});
