import { expect, onTestFinished, test } from "vitest";
import { launchBrowser, startCluster, startSite } from "./environment.js";

declare const gimbal: typeof import("../src/index.js");

test("an upload after a deletion succeeds behind a proxy", { timeout: 600_000 }, async () => {
  const [browser, site, cluster] = await Promise.all([launchBrowser(), startSite(), startCluster()]);
  onTestFinished(async () => void (await Promise.all([browser.close(), site.stop(), cluster.stop()])));
  const page = await browser.newPage({ extraHTTPHeaders: { "X-Forwarded-For": "198.51.100.1" } });
  await page.goto(site.url);
  const statuses: number[] = [];
  page.on("response", (response) => void (response.request().method() === "PUT" && statuses.push(response.status())));
  const putBlob = () =>
    page.evaluate(({ url, token }) => new gimbal.GimbalClient(url).putBlob(new Blob(["content"]), { token }), {
      url: cluster.url,
      token: cluster.token,
    });

  const { id } = await putBlob();
  const headers = { Authorization: `Bearer ${cluster.token}` };
  expect((await fetch(`${cluster.url}/v1/blobs/${id}`, { method: "DELETE", headers })).status).toBe(204);
  await putBlob();
  expect(statuses).toEqual([201, 428, 201]);
});
