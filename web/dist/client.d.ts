import { type Progress } from "./download.js";
export type { Progress };
export interface ClientOptions {
    /** How long after a failure a download keeps retrying. New bytes renew it. Default: 30,000. */
    retryBudgetMs?: number;
    /** A request that receives nothing for this long is retried. Default: 20,000. */
    stallTimeoutMs?: number;
    /** The largest blob to accept, in bytes. Default: 4 GiB. */
    maxSize?: number;
}
export interface DownloadOptions {
    signal?: AbortSignal;
    /** Called for each chunk. The bytes that it counts are not verified yet. */
    onProgress?: (progress: Progress) => void;
}
/** Reads blobs from a gateway, or from an edge in front of gateways. */
export declare class GimbalClient {
    #private;
    /** @param baseUrl Such as `https://blobs.example.com`, or `""` for the origin of the page. */
    constructor(baseUrl: string, options?: ClientOptions);
    /** Returns the URL for an `<img>`, a `<video>` or a link. The gateway verifies such reads; the page does not. */
    getUrl(id: string, filename?: string): string;
    /** Downloads a blob and resolves once all of it hashes to `id`. It resumes after interruptions. */
    getBlob(id: string, options?: DownloadOptions): Promise<Blob>;
    /** Like `getBlob`, as a byte array. */
    getBytes(id: string, options?: DownloadOptions): Promise<Uint8Array<ArrayBuffer>>;
}
