/**
 * - `mismatch`: the bytes do not hash to the blob ID.
 * - `not_found`: the blob was never stored, has expired, was deleted or is private to others.
 * - `unauthorized`: the token is not valid.
 * - `forbidden`: the token lacks the scope, or is limited to another blob.
 * - `conflict`: the reference of an upload has the other visibility, or a later write has superseded the upload.
 * - `blocked`: the operator has blocked the blob.
 * - `unavailable`, `network`: refusals or interruptions outlasted the retry budget.
 * - `too_large`: the blob exceeds `maxSize`, the size limit of an upload, or the space that the browser has for Blobs.
 * - `invalid_response`: any other answer.
 */
export type ErrorCode =
  | "mismatch"
  | "not_found"
  | "unauthorized"
  | "forbidden"
  | "conflict"
  | "blocked"
  | "unavailable"
  | "network"
  | "too_large"
  | "invalid_response";

/** A failed transfer. An aborted one rejects with the reason of its signal instead. */
export class GimbalError extends Error {
  override readonly name = "GimbalError";

  constructor(
    readonly code: ErrorCode,
    message: string,
    /** The `Retry-After` of a refusal, or 0. */
    readonly retryAfterMs = 0,
  ) {
    super(message);
  }
}

const codesByStatus: Record<number, ErrorCode> = {
  401: "unauthorized",
  403: "forbidden",
  404: "not_found",
  409: "conflict",
  413: "too_large",
  451: "blocked",
  429: "unavailable",
  502: "unavailable",
  503: "unavailable",
  504: "unavailable",
};

export function createStatusError(response: Pick<Response, "status" | "url" | "headers">): GimbalError {
  // A status below 100 is the start of a truncated status line.
  const code = codesByStatus[response.status] ?? (response.status < 100 ? "network" : "invalid_response");
  const retryAfterMs = parseRetryAfter(response.headers.get("Retry-After") ?? "");
  return new GimbalError(code, `gateway answered ${response.status} for ${response.url}`, retryAfterMs);
}

function parseRetryAfter(header: string): number {
  const delayMs = /^\d+$/.test(header) ? 1000 * Number(header) : Date.parse(header) - Date.now();
  return Math.max(delayMs || 0, 0);
}
