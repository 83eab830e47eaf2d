/** The longest wait, beyond the round trips, for a probe that shows whether a connection pool is full. */
const maxPoolProbeTimeoutMs = 2000;
/** The round trips of a request on a new TLS connection. */
const roundTripCount = 4;

/**
 * Tells a request that the browser has queued from one that is lost, which no API reports. A browser has two
 * connection pools per host, for requests with and without credentials. A request was queued if the gateway
 * answers through the other pool, but not through that of the request.
 */
export class QueueProbe {
  readonly #url: string;
  #pendingProbe: Promise<number | undefined> | undefined;

  constructor(url: string) {
    this.#url = url;
  }

  /** Resolves to the gateway's latency through the other pool, if it answers. Concurrent calls share one request. */
  measureLatency(timeoutMs: number): Promise<number | undefined> {
    const isSameOrigin = new Request(this.#url).url.startsWith(`${globalThis.origin}/`);
    const startMs = performance.now();
    this.#pendingProbe ??= this.#sendProbe(isSameOrigin ? "omit" : "include", timeoutMs).then((error) => {
      this.#pendingProbe = undefined;
      return error ? undefined : performance.now() - startMs;
    });
    return this.#pendingProbe;
  }

  /** Resolves to whether the pool of the downloads has no free connection. The caller must have released its own. */
  async checkPoolIsFull(timeoutMs: number, latencyMs: number): Promise<boolean> {
    const probeTimeoutMs = Math.min(timeoutMs, maxPoolProbeTimeoutMs) + roundTripCount * latencyMs;
    return (await this.#sendProbe("same-origin", probeTimeoutMs))?.name === "TimeoutError";
  }

  /** Resolves to the error of the probe, if any. */
  async #sendProbe(credentials: RequestCredentials, timeoutMs: number): Promise<Error | undefined> {
    try {
      const signal = AbortSignal.timeout(timeoutMs);
      await fetch(this.#url, { method: "HEAD", mode: "no-cors", cache: "no-store", credentials, signal });
      return undefined;
    } catch (error) {
      return error as Error;
    }
  }
}
