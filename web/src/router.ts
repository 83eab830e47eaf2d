import { GimbalError } from "./errors.js";
import { QueueProbe } from "./probe.js";
import { waitForDelay } from "./retry.js";

/** This many consecutive bytes of a blob have the same owner. The hash is that of the Go package `route`. */
export const chunkSize = 16 << 20;

/** A read is hedged after `hedgeMarginMs` plus `hedgeFactor` mean responses. */
const hedgeMarginMs = 300;
const hedgeFactor = 4;
/** Each request earns `hedgeShare` of a hedge, and at most `maxHedgeCount` are saved. */
const hedgeShare = 0.05;
const maxHedgeCount = 10;
const suspensionMs = 10_000;
/** A pending write probes its gateway after `firstProbeDelayMs`. A probe may take `probeMarginMs` longer than its delay. */
const firstProbeDelayMs = 500;
const probeMarginMs = 1000;

export class Gateway {
  readonly baseUrl: string;
  readonly probe: QueueProbe;
  readonly seed: bigint;
  #returnTimeMs = 0;

  constructor(id: string, baseUrl: string) {
    this.baseUrl = baseUrl.replace(/\/$/, "");
    this.probe = new QueueProbe(`${this.baseUrl}/healthz`);
    const addByte = (hash: bigint, byte: number) => BigInt.asUintN(64, (hash ^ BigInt(byte)) * 0x100000001b3n);
    this.seed = mixBits(new TextEncoder().encode(id).reduce(addByte, 0xcbf29ce484222325n)); // FNV-1a
  }

  get isSuspended(): boolean {
    return performance.now() < this.#returnTimeMs;
  }

  suspendRequests(): void {
    this.#returnTimeMs = performance.now() + suspensionMs;
  }
}

/** The gateways for one chunk of a blob. `substitute` is undefined without routing. */
export interface Route {
  owner: Gateway;
  substitute?: Gateway;
}

/** Selects the owner of a chunk, and asks its substitute if the owner fails or is slow. */
export class Router {
  readonly #gateways: Gateway[];
  #hedgeCount = maxHedgeCount;
  #meanResponseMs = 0;

  constructor(baseUrls: Record<string, string>) {
    this.#gateways = Object.entries(baseUrls).map(([id, baseUrl]) => new Gateway(id, baseUrl));
    if (this.#gateways.length === 0 || Array.isArray(baseUrls)) {
      throw new TypeError("baseUrl is empty or an array, expected a URL or an object of URLs by gateway ID");
    }
  }

  /** Each of a read's `refusalCount` refused attempts moves its substitute on, since that may be cut off together with the owner. */
  selectRoute(id: string, offset: number, refusalCount = 0): Route {
    const key = mixBits(BigInt(`0x${id.slice(32, 48)}`) + BigInt(Math.floor(offset / chunkSize)));
    const getRank = (gateway: Gateway) => mixBits(key ^ gateway.seed) - (gateway.isSuspended ? 1n << 64n : 0n);
    const ranked = this.#gateways.map((gateway) => ({ gateway, rank: getRank(gateway) }));
    const [owner, ...others] = ranked.sort((a, b) => Number(b.rank - a.rank)).map(({ gateway }) => gateway);
    return { owner: owner as Gateway, substitute: others[refusalCount % others.length] };
  }

  /** Resolves to the first usable response, or else to the owner's outcome. It sets `route.owner` to the gateway that answered. */
  async sendRequest(route: Route, path: string, init: RequestInit & { signal: AbortSignal }): Promise<Response> {
    const { owner, substitute } = route;
    if (!substitute) {
      return fetch(owner.baseUrl + path, init);
    }
    const startMs = performance.now();
    const first = startCall(owner, path, init);
    this.#hedgeCount = Math.min(this.#hedgeCount + hedgeShare, maxHedgeCount);
    if (await this.#waitForOwner(first, substitute)) {
      this.#meanResponseMs += (performance.now() - startMs - this.#meanResponseMs) / 8;
      return first.response;
    }
    const second = startCall(substitute, path, init);
    const awaitUsable = async (call: Call) => ((await call.isUsable) ? call : Promise.reject());
    const winner = await Promise.any([first, second].map(awaitUsable)).catch(() => first);
    (winner === first ? second : first).controller.abort();
    if (winner === second) {
      owner.suspendRequests();
      route.owner = substitute;
    }
    return winner.response;
  }

  /**
   * Runs `write`, a request to `gateway`. It aborts the request and suspends `gateway` if that ignores a probe which
   * another gateway answers quickly. The probes' delay and timeout double, so a short pause does not restart a long upload.
   */
  async watchWrite<T>(
    gateway: Gateway,
    { signal, stallTimeoutMs }: { signal?: AbortSignal; stallTimeoutMs: number },
    write: (signal: AbortSignal) => Promise<T>,
  ): Promise<T> {
    const [failover, completion] = [new AbortController(), new AbortController()];
    const others = this.#gateways.filter((other) => other !== gateway);
    others.sort((a, b) => Number(a.isSuspended) - Number(b.isSuspended));
    const runProbes = async () => {
      for (let probeCount = 0; others.length > 0 && stallTimeoutMs < Infinity; probeCount++) {
        const delayMs = firstProbeDelayMs * 2 ** probeCount;
        await waitForDelay(delayMs, completion.signal);
        const timeoutMs = delayMs + probeMarginMs;
        const timeout = waitForDelay(timeoutMs, completion.signal).then(() => undefined);
        // The stall timers of uploads share these probes, and need half of `stallTimeoutMs`.
        const measureLatency = ({ probe }: Gateway) =>
          Promise.race([probe.measureLatency(Math.max(timeoutMs, stallTimeoutMs / 2)), timeout]);
        const other = others[probeCount % others.length] as Gateway;
        const [latencyMs, otherLatencyMs = Infinity] = await Promise.all([gateway, other].map(measureLatency));
        completion.signal.throwIfAborted();
        if (latencyMs === undefined && hedgeFactor * otherLatencyMs < timeoutMs) {
          gateway.suspendRequests();
          return failover.abort(new GimbalError("network", `${gateway.baseUrl} answered no probe in ${timeoutMs} ms`));
        }
      }
    };
    runProbes().catch(() => {}); // It rejects only at the completion.
    return write(AbortSignal.any([failover.signal, signal ?? failover.signal])).finally(() => completion.abort());
  }

  /** Resolves to false once the substitute should be asked. */
  async #waitForOwner(call: Call, substitute: Gateway): Promise<boolean> {
    for (;;) {
      let timer: ReturnType<typeof setTimeout> | undefined;
      const timeout = new Promise<undefined>((resolve) => {
        timer = setTimeout(() => resolve(undefined), hedgeMarginMs + hedgeFactor * this.#meanResponseMs);
      });
      const isUsable = await Promise.race([call.isUsable, timeout]).finally(() => clearTimeout(timer));
      if (isUsable !== undefined) {
        return isUsable;
      }
      if (!substitute.isSuspended && call.gateway.isSuspended) {
        return false;
      }
      if (!substitute.isSuspended && this.#hedgeCount >= 1) {
        this.#hedgeCount--;
        return false;
      }
    }
  }
}

interface Call {
  gateway: Gateway;
  controller: AbortController;
  response: Promise<Response>;
  /** False if another gateway may do better. An overloaded one keeps its fetches for the retry. */
  isUsable: Promise<boolean>;
}

function startCall(gateway: Gateway, path: string, init: RequestInit & { signal: AbortSignal }): Call {
  const controller = new AbortController();
  const signal = AbortSignal.any([init.signal, controller.signal]);
  const response = fetch(gateway.baseUrl + path, { ...init, signal });
  const isUsable = response
    .then(async (received) => received.status < 500 || (await received.json()).code === "overloaded")
    .catch(() => false);
  return { gateway, controller, response, isUsable };
}

/** The finalizer of SplitMix64. */
function mixBits(input: bigint): bigint {
  let value = BigInt.asUintN(64, input);
  value = BigInt.asUintN(64, (value ^ (value >> 30n)) * 0xbf58476d1ce4e5b9n);
  value = BigInt.asUintN(64, (value ^ (value >> 27n)) * 0x94d049bb133111ebn);
  return value ^ (value >> 31n);
}
