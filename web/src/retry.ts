import { GimbalError } from "./errors.js";
import { startTimer } from "./timer.js";

const minBackoffMs = 100;
const maxBackoffMs = 4000;

/** Spaces the retries of one transfer, and ends them when its time is spent. */
export class RetryBudget {
  #failureCount = 0;
  #deadlineMs = 0;

  constructor(readonly budgetMs: number) {}

  /** Starts a new budget at the next failure. */
  renew(): void {
    this.#failureCount = 0;
  }

  /** Exempts `durationMs` of the last attempt from the budget. */
  exemptTime(durationMs: number): void {
    this.#deadlineMs += durationMs;
  }

  /** Waits until the next attempt is due, or throws `error` if there must be none. */
  async waitForRetry(error: unknown, signal?: AbortSignal): Promise<void> {
    signal?.throwIfAborted();
    if (!(error instanceof GimbalError) || (error.code !== "unavailable" && error.code !== "network")) {
      throw error;
    }
    if (this.#failureCount === 0) {
      this.#deadlineMs = performance.now() + this.budgetMs;
    }
    const delayMs = Math.max(error.retryAfterMs, Math.min(minBackoffMs * 2 ** this.#failureCount++, maxBackoffMs));
    const remainingMs = this.#deadlineMs - performance.now();
    if (delayMs > remainingMs) {
      throw error;
    }
    // Jitter only adds, so no retry precedes Retry-After.
    await waitForDelay(Math.min(delayMs * (1 + Math.random()), remainingMs), signal);
  }
}

export function waitForDelay(delayMs: number, signal?: AbortSignal): Promise<void> {
  return new Promise((resolve, reject) => {
    const handleAbort = () => {
      clearTimeout(timer);
      reject(signal?.reason);
    };
    const timer = startTimer(() => {
      signal?.removeEventListener("abort", handleAbort);
      resolve();
    }, delayMs);
    signal?.addEventListener("abort", handleAbort, { once: true });
  });
}
