/**
 * - `mismatch`: the bytes do not hash to the blob ID.
 * - `not_found`: the blob was never stored, has expired or was deleted.
 * - `blocked`: the operator has blocked the blob.
 * - `unavailable`, `network`: refusals or interruptions outlasted the retry budget.
 * - `too_large`: the blob exceeds `maxSize`.
 * - `invalid_response`: any other answer.
 */
export type ErrorCode = "mismatch" | "not_found" | "blocked" | "unavailable" | "network" | "too_large" | "invalid_response";
/** A failed download. An aborted one rejects with the reason of its signal instead. */
export declare class GimbalError extends Error {
    readonly code: ErrorCode;
    /** The `Retry-After` of a refusal, or 0. */
    readonly retryAfterMs: number;
    readonly name = "GimbalError";
    constructor(code: ErrorCode, message: string, 
    /** The `Retry-After` of a refusal, or 0. */
    retryAfterMs?: number);
}
export declare function createStatusError(response: Response): GimbalError;
