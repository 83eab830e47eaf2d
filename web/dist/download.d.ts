import type { IHasher } from "hash-wasm";
export interface Progress {
    receivedBytes: number;
    /** Undefined until a response states the size. */
    totalBytes: number | undefined;
}
export interface DownloadSettings {
    stallTimeoutMs: number;
    maxSize: number;
    cache: RequestCache;
    signal?: AbortSignal;
    onProgress?: (progress: Progress) => void;
}
/** The bytes of one blob received so far, across requests. */
export declare class Download {
    #private;
    private readonly url;
    private readonly hasher;
    private readonly settings;
    receivedBytes: number;
    constructor(url: string, hasher: IHasher, settings: DownloadSettings);
    /** Makes one request for the missing bytes. */
    fetchRemainder(): Promise<void>;
    /** Returns the content if it hashes to `id`. */
    finish(id: string): Blob;
}
