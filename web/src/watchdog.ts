import type { QueueProbe } from "./probe.js";
import { startTimer } from "./timer.js";

/** The watchdogs of the page's unfinished requests, in the order in which they were sent. */
const activeWatchdogs = new Set<Watchdog>();
const connectionsPerHost = 6;

/**
 * Aborts one request that makes no progress. A browser queues a request behind `connectionsPerHost` earlier ones
 * to its origin, so until its response begins, their progress counts as its own.
 */
export class Watchdog {
  readonly #controller = new AbortController();
  readonly #origin: string;
  #isUnanswered = true;
  #timer: ReturnType<typeof setTimeout> | undefined;
  #probeTimer: ReturnType<typeof setTimeout> | undefined;
  /** The latency of the last probe that the gateway has answered. */
  #latencyMs: number | undefined;
  #mayBeQueued = false;
  readonly signal = this.#controller.signal;

  /** `responseTimeoutMs` applies until the response begins, and `timeoutMs` to each read of its body. */
  constructor(
    url: string,
    private readonly timeoutMs: number,
    private readonly responseTimeoutMs: number,
    private readonly probe: QueueProbe,
  ) {
    this.#origin = url.split("/", 3).join("/");
    activeWatchdogs.add(this);
  }

  /** Runs the timer until `operation`, which is the request or one read of its body, has settled. */
  async watchOperation<T>(operation: Promise<T>): Promise<T> {
    this.#restartTimer();
    try {
      const result = await operation;
      const watchdogs = [...activeWatchdogs].filter((watchdog) => watchdog.#origin === this.#origin);
      for (const watchdog of watchdogs.slice(Math.max(watchdogs.indexOf(this) + 1, connectionsPerHost))) {
        if (watchdog.#isUnanswered) {
          watchdog.#restartTimer();
        }
      }
      return result;
    } finally {
      this.#isUnanswered = false;
      this.#clearTimers();
    }
  }

  abortRequest(timeoutMs = this.timeoutMs): void {
    activeWatchdogs.delete(this);
    this.#controller.abort(new Error(`no progress for ${timeoutMs} ms`));
  }

  /** Resolves to whether the request timed out behind requests whose progress this module cannot see. */
  async checkWasQueued(): Promise<boolean> {
    const latencyMs = this.#latencyMs;
    return this.#mayBeQueued && latencyMs !== undefined && this.probe.checkPoolIsFull(this.timeoutMs / 2, latencyMs);
  }

  #restartTimer(): void {
    this.#clearTimers();
    const isUnanswered = this.#isUnanswered;
    const timeoutMs = isUnanswered ? this.responseTimeoutMs : this.timeoutMs;
    if (isUnanswered) {
      this.#latencyMs = undefined;
      this.#probeTimer = startTimer(async () => {
        this.#latencyMs = await this.probe.measureLatency(this.timeoutMs / 2);
      }, timeoutMs / 2);
    }
    this.#timer = startTimer(() => {
      this.#mayBeQueued = isUnanswered;
      this.abortRequest(timeoutMs);
    }, timeoutMs);
  }

  #clearTimers(): void {
    clearTimeout(this.#timer);
    clearTimeout(this.#probeTimer);
  }
}
