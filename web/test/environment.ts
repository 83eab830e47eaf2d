import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync } from "node:fs";
import { mkdtemp, readFile, rm, writeFile } from "node:fs/promises";
import { createServer, type RequestListener } from "node:http";
import type { AddressInfo } from "node:net";
import { tmpdir } from "node:os";
import { delimiter, join } from "node:path";
import { setTimeout } from "node:timers/promises";
import { promisify } from "node:util";
import { type Browser, chromium } from "playwright-core";

export interface Service {
  url: string;
  stop(): Promise<void>;
}

export interface Cluster extends Service {
  /** Stores `content` and returns its blob ID. */
  putBlob(content: Uint8Array, query?: string): Promise<string>;
  addIssuer(name: string, publicKey: string): Promise<void>;
  /** Runs `gimbal` on the cluster, and returns its output. */
  runCommand(...args: string[]): Promise<string>;
  token: string;
  /** Present with the flag `--edges`. */
  edgeUrl: string;
  /** Present if `gimbal-s3` was built. */
  s3: { url: string; access_key: string; secret_key: string };
}

/** Builds `gimbal` and the programs in `packages`, and runs a small cluster of real processes. */
export async function startCluster(packages: string[] = [], flags: string[] = []): Promise<Cluster> {
  const directory = await mkdtemp(join(tmpdir(), "gimbal-web-"));
  const executable = join(directory, "gimbal");
  await promisify(execFile)("go", ["build", "-o", directory, "../cmd/gimbal", ...packages]);
  const sizeFlags = ["--nodes", "4", "--standby", "0", "--shards", "16", "--partitions", "4", ...flags];
  const child = spawn(executable, ["up", "--dir", join(directory, "data"), "--listen", "127.0.0.1:0", ...sizeFlags], {
    stdio: ["ignore", "ignore", "inherit"],
  });
  const exit = once(child, "exit");
  const manifestPath = join(directory, "data", "cluster.json");
  while (!existsSync(manifestPath)) {
    if (child.exitCode !== null) {
      throw new Error(`gimbal up exited with status ${child.exitCode}`);
    }
    await setTimeout(50);
  }
  const { token, gateways, edges, s3 } = JSON.parse(await readFile(manifestPath, "utf8"));
  const runCommand = async (...args: string[]) =>
    (await promisify(execFile)(executable, [...args, "--dir", join(directory, "data")])).stdout.trim();
  return {
    runCommand,
    url: gateways[0].url,
    token,
    s3,
    edgeUrl: edges?.[0]?.url,
    async addIssuer(name, publicKey) {
      const keyPath = join(directory, `${name}.pem`);
      await writeFile(keyPath, publicKey);
      await runCommand("issuer", "add", name, "--public-key", keyPath);
    },
    async putBlob(content, query = "") {
      const request = { method: "PUT", body: new Uint8Array(content), headers: { Authorization: `Bearer ${token}` } };
      const response = await fetch(`${gateways[0].url}/v1/blobs${query}`, request);
      if (response.status !== 201) {
        throw new Error(`upload answered ${response.status}: ${await response.text()}`);
      }
      return (await response.json()).blob_id;
    },
    async stop() {
      child.kill("SIGTERM");
      await exit;
      await rm(directory, { recursive: true });
    },
  };
}

export async function startServer(handleRequest: RequestListener): Promise<Service> {
  const server = createServer(handleRequest).listen(0, "127.0.0.1");
  await once(server, "listening");
  return {
    url: `http://127.0.0.1:${(server.address() as AddressInfo).port}`,
    async stop() {
      server.close().closeAllConnections();
      await once(server, "close");
    },
  };
}

/** Serves a page, on another origin than the gateway, that has the built bundle as `gimbal`. */
export async function startSite(): Promise<Service> {
  const bundle = await readFile("dist/gimbal.min.js");
  const page = `<!doctype html><script type="module">import * as g from "/gimbal.js"; globalThis.gimbal = g;</script>`;
  return startServer((request, response) => {
    const isBundle = request.url === "/gimbal.js";
    response.writeHead(200, { "Content-Type": isBundle ? "text/javascript" : "text/html" });
    response.end(isBundle ? bundle : page);
  });
}

/** Launches the browser named by `CHROMIUM`, or else `chromium` on `PATH`. */
export function launchBrowser(): Promise<Browser> {
  const candidates = (process.env.PATH ?? "").split(delimiter).map((directory) => join(directory, "chromium"));
  const executablePath = process.env.CHROMIUM ?? candidates.find((path) => existsSync(path));
  if (!executablePath) {
    throw new Error("chromium is not on PATH, and CHROMIUM is not set");
  }
  return chromium.launch({ executablePath });
}
