import { readFile } from "node:fs/promises";
import { basename, extname } from "node:path";
import type { Browser, Page } from "playwright-core";
import { afterAll, afterEach, beforeAll, beforeEach, expect, test, vi } from "vitest";
import { launchBrowser, type Service, startServer } from "./environment.js";

const ASSET_DIRECTORY = "../internal/control/statuspage/assets";
const CONTENT_TYPES: Record<string, string> = { ".html": "text/html", ".js": "text/javascript", ".css": "text/css" };

vi.setConfig({ testTimeout: 60_000, hookTimeout: 60_000 });

/** Returns the status of 1,000 nodes and 200 gateways during a rotation, with two nodes in trouble. */
function createStatus() {
  const nodes = Array.from({ length: 1000 }, (_, index) => ({
    id: `n${index}`,
    state: index === 700 ? "down" : "active",
    flags: index === 800 ? ["read_only"] : [],
    zone: `zone-${index % 4}`,
    address: `store-${index}.example:7410`,
    version: "v0.2.0",
    slot_count: 16,
    incomplete_slot_count: 0,
    missing_pairs: 0,
    stored_bytes: 6.6e12,
    free_bytes: 3e12,
  }));
  const gateways = Array.from({ length: 200 }, (_, index) => ({
    id: `g${index}`,
    is_down: false,
    epoch: 42,
    version: "v0.2.0",
    recent_reads: { total: 4000, failed: index === 0 ? 7 : 0 },
    recent_writes: { total: 0, failed: 0 },
  }));
  return {
    health: "degraded",
    warnings: ["node n700: down", "node n800: <img src=x> is not markup"],
    spare_shard_count: 20,
    tolerated_node_failures: 9,
    format: 2,
    epoch: 42,
    start_time: "2030-05-06T07:00:00Z",
    deadline: "2030-05-06T08:00:00Z",
    next_rotation: "2030-05-06T08:00:00Z",
    is_rotation_announced: true,
    handover_complete: false,
    shard_count: 64,
    partition_count: 256,
    slot_count: 16384,
    incomplete_slot_count: 400,
    moved_slot_count: 1600,
    awaited_slot_count: 400,
    reads_per_second: 80000,
    read_p50_seconds: 0.01,
    read_p99_seconds: 0.05,
    sent_bytes_per_second: { read: 1e9 },
    controllers: [{ id: "c0", state: "leader", version: "v0.2.0" }],
    nodes,
    gateways,
  };
}

let browser: Browser;
let server: Service;
let page: Page;
let status: ReturnType<typeof createStatus>;
let failure: "none" | "no-leader" | "reset";
let pageErrors: Error[];

beforeAll(async () => {
  browser = await launchBrowser();
  server = await startServer(async (request, response) => {
    const name = basename(request.url ?? "") || "page.html";
    if (name !== "status.json") {
      const content = await readFile(`${ASSET_DIRECTORY}/${name}`);
      response.writeHead(200, { "Content-Type": CONTENT_TYPES[extname(name)] }).end(content);
    } else if (failure === "reset") {
      response.destroy();
    } else if (failure === "no-leader") {
      response.writeHead(503).end("dial tcp: connection refused");
    } else {
      response.end(JSON.stringify(status));
    }
  });
});
afterAll(() => Promise.all([browser?.close(), server?.stop()]));
beforeEach(async () => {
  [status, failure, pageErrors] = [createStatus(), "none", []];
  page = await browser.newPage({ locale: "en-US", timezoneId: "UTC" });
  page.on("pageerror", (error) => pageErrors.push(error));
  await page.goto(server.url);
  await page.getByText("Everything works, with less margin.").waitFor();
});
afterEach(async () => {
  await page.close();
  expect(pageErrors).toEqual([]);
});

const getNodeIDs = () => page.locator("#nodes tbody td:first-child").allTextContents();

/** Changes the served status, and waits until the page shows it. */
async function advanceEpoch(): Promise<void> {
  status.epoch++;
  await page.locator("#epoch", { hasText: String(status.epoch) }).waitFor();
}

test("shows the verdict, dated times, the notice, and the nodes in trouble first", async () => {
  expect(await page.title()).toBe("Degraded · Gimbal");
  expect(await page.locator("#warnings li").allTextContents()).toEqual(status.warnings);
  expect(await page.textContent("#failures")).toBe("7 of 800,000 recent reads failed at the gateways");
  expect(await page.textContent("#schedule")).toMatch(/^Rotation announced for May 6, 2030, 8:00:00.AM UTC$/);
  expect((await getNodeIDs()).slice(0, 3)).toEqual(["n700", "n800", "n0"]);
  const firstRow = await page.locator("#nodes tbody tr:first-child td").allInnerTexts();
  expect(firstRow.slice(0, 6)).toEqual(["n700", "down", "", "zone-0", "store-700.example:7410", "v0.2.0"]);
  expect(await page.locator("#nodes th").allTextContents()).toContain("Disk used");
});

test("filters and pages by keyboard, and keeps the focus across updates", async () => {
  await page.keyboard.press("Tab");
  await page.keyboard.press("Tab");
  await page.keyboard.type("ZONE-3 n99");
  expect(await getNodeIDs()).toEqual(["n99", "n991", "n995", "n999"]);
  await advanceEpoch();
  await page.keyboard.press("Control+A");
  await page.keyboard.type("zone-1");
  await page.keyboard.press("Tab");
  await page.keyboard.press("Tab");
  await advanceEpoch();
  await page.keyboard.press("Enter");
  expect(await page.textContent("#nodes .pager [role=status]")).toBe("21–40 of 250");
  expect((await getNodeIDs())[0]).toBe("n81");
});

test("keeps selected text while its row changes", async () => {
  await page.getByRole("cell", { name: "store-5.example:7410" }).selectText();
  status.nodes = status.nodes.map((node) => ({
    ...node,
    free_bytes: 1,
    state: node.id === "n9" ? "down" : node.state,
  }));
  await advanceEpoch();
  expect((await getNodeIDs())[0]).toBe("n9");
  expect(await page.evaluate(() => String(getSelection()))).toBe("store-5.example:7410");
});

test("fits 390 px", async () => {
  await page.setViewportSize({ width: 390, height: 844 });
  await advanceEpoch();
  const root = page.locator("html");
  expect(await root.evaluate((element) => element.scrollWidth)).toBe(390);
  expect(await root.evaluate((element) => element.scrollHeight)).toBeLessThan(3 * 844);
  const scroller = page.getByRole("region", { name: "Table of the nodes" });
  await scroller.press("ArrowRight");
  await expect.poll(() => scroller.evaluate((element) => element.scrollLeft), { timeout: 30_000 }).toBeGreaterThan(0);
});

test("says why the status is stale and how old it is", async () => {
  failure = "no-leader";
  await page.getByText("No controller leads").waitFor();
  expect(await page.innerText("#stale")).toMatch(/^No controller leads, [\w ]+\. The status below is \d+ s old\.$/);
  failure = "reset";
  await page.getByText("does not answer").waitFor();
  expect(await page.title()).toBe("Unknown · Gimbal");
  failure = "none";
  await page.locator("#stale").waitFor({ state: "hidden" });
});

test("shows unknown values as such, and failure flags before harmless ones", async () => {
  for (const node of status.nodes.slice(0, 25)) node.flags = ["drained"];
  status.read_p99_seconds = 0;
  await advanceEpoch();
  expect((await getNodeIDs()).slice(0, 3)).toEqual(["n700", "n800", "n0"]);
  const cells = await page.locator("#nodes tbody tr:first-child td").allTextContents();
  expect(cells.slice(-3)).toEqual(["unknown", "unknown", "unknown"]);
  expect(await page.textContent("#layout")).toContain("at least");
  expect(await page.textContent("#latency-legend")).toContain("p99 unknown");
});
