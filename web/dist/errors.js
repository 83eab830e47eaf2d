/** A failed download. An aborted one rejects with the reason of its signal instead. */
export class GimbalError extends Error {
    code;
    retryAfterMs;
    name = "GimbalError";
    constructor(code, message, 
    /** The `Retry-After` of a refusal, or 0. */
    retryAfterMs = 0) {
        super(message);
        this.code = code;
        this.retryAfterMs = retryAfterMs;
    }
}
const codesByStatus = {
    404: "not_found",
    451: "blocked",
    429: "unavailable",
    502: "unavailable",
    503: "unavailable",
    504: "unavailable",
};
export function createStatusError(response) {
    const code = codesByStatus[response.status] ?? "invalid_response";
    const retryAfterMs = parseRetryAfter(response.headers.get("Retry-After") ?? "");
    return new GimbalError(code, `gateway answered ${response.status} for ${response.url}`, retryAfterMs);
}
function parseRetryAfter(header) {
    const delayMs = /^\d+$/.test(header) ? 1000 * Number(header) : Date.parse(header) - Date.now();
    return delayMs > 0 ? delayMs : 0;
}
