import type { QueueProbe } from "./probe.js";
import { startTimer } from "./timer.js";

/** The watchdogs of the page's requests that have no response yet, in the order in which they were sent. */
const unansweredWatchdogs = new Set<Watchdog>();
let requestCount = 0;

/**
 * Aborts one request that makes no progress. A browser opens six connections per host and queues further
 * requests, so until its response begins, the progress of any earlier request counts as its own.
 */
export class Watchdog {
  readonly #controller = new AbortController();
  readonly #requestIndex = requestCount++;
  #timer: ReturnType<typeof setTimeout> | undefined;
  #probeTimer: ReturnType<typeof setTimeout> | undefined;
  /** The latency of the last probe that the gateway has answered. */
  #latencyMs: number | undefined;
  #mayBeQueued = false;
  readonly signal = this.#controller.signal;

  /** `responseTimeoutMs` applies until the response begins, and `timeoutMs` to each read of its body. */
  constructor(
    private readonly timeoutMs: number,
    private readonly responseTimeoutMs: number,
    private readonly probe: QueueProbe,
  ) {
    unansweredWatchdogs.add(this);
  }

  /** Runs the timer until `operation`, which is the request or one read of its body, has settled. */
  async watchOperation<T>(operation: Promise<T>): Promise<T> {
    this.#restartTimer();
    try {
      const result = await operation;
      for (const watchdog of unansweredWatchdogs) {
        if (watchdog.#requestIndex > this.#requestIndex) {
          watchdog.#restartTimer();
        }
      }
      return result;
    } finally {
      unansweredWatchdogs.delete(this);
      this.#clearTimers();
    }
  }

  abortRequest(timeoutMs = this.timeoutMs): void {
    unansweredWatchdogs.delete(this);
    this.#controller.abort(new Error(`no progress for ${timeoutMs} ms`));
  }

  /** Resolves to whether the request timed out behind requests whose progress this module cannot see. */
  async checkWasQueued(): Promise<boolean> {
    const latencyMs = this.#latencyMs;
    return this.#mayBeQueued && latencyMs !== undefined && this.probe.checkPoolIsFull(this.timeoutMs / 2, latencyMs);
  }

  #restartTimer(): void {
    this.#clearTimers();
    const isUnanswered = unansweredWatchdogs.has(this);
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
