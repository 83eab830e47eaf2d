/** `setTimeout` treats a longer delay, and Infinity, as 0. This is almost 25 days. */
const maxDelayMs = 2 ** 31 - 1;

export function startTimer(callback: () => void, delayMs: number): ReturnType<typeof setTimeout> {
  return setTimeout(callback, Math.min(delayMs, maxDelayMs));
}
