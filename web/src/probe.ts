import { startTimer } from "./timer.js";

/** The longest wait for a probe that shows whether the download's connection pool has a free connection. */
const maxPoolProbeTimeoutMs = 2000;

/**
 * Tells a request that the browser has queued from one that is lost, which no API reports. A browser has two
 * connection pools per host, for requests with and without credentials. A request was queued if the gateway
 * answers through the other pool, but not through that of the request.
 */
export class QueueProbe {
  readonly #otherCredentials: RequestCredentials;
  #pendingProbe: Promise<boolean> | undefined;

  constructor(private readonly url: string) {
    const isSameOrigin = !URL.canParse(url) || new URL(url).origin === globalThis.location?.origin;
    this.#otherCredentials = isSameOrigin ? "omit" : "include";
  }

  /** Resolves to whether the gateway answers through the other pool. Concurrent calls share one request. */
  checkGateway(timeoutMs: number): Promise<boolean> {
    this.#pendingProbe ??= this.#sendProbe(this.#otherCredentials, timeoutMs)
      .catch(() => false)
      .finally(() => {
        this.#pendingProbe = undefined;
      });
    return this.#pendingProbe;
  }

  /** Resolves to whether the pool of the downloads has no free connection. The caller must have released its own. */
  checkPoolIsFull(timeoutMs: number): Promise<boolean> {
    return this.#sendProbe("same-origin", Math.min(timeoutMs, maxPoolProbeTimeoutMs)).then(
      (isAnswered) => !isAnswered,
      () => false,
    );
  }

  /** Resolves to false after `timeoutMs`, and rejects if the request fails. */
  async #sendProbe(credentials: RequestCredentials, timeoutMs: number): Promise<boolean> {
    const controller = new AbortController();
    const { signal } = controller;
    const timer = startTimer(() => controller.abort(), timeoutMs);
    try {
      await fetch(this.url, { method: "HEAD", mode: "no-cors", cache: "no-store", credentials, signal });
      return true;
    } catch (error) {
      if (signal.aborted) {
        return false;
      }
      throw error;
    } finally {
      clearTimeout(timer);
    }
  }
}
