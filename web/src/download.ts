import { createStatusError, GimbalError } from "./errors.js";
import type { Hasher } from "./hasher.js";
import { chunkSize, type Route, type Router } from "./router.js";
import { Watchdog } from "./watchdog.js";

export interface Progress {
  receivedBytes: number;
  /** Undefined until a response states the size. */
  totalBytes: number | undefined;
}

export interface DownloadSettings {
  stallTimeoutMs: number;
  maxSize: number;
  cache: RequestCache;
  token?: string;
  signal?: AbortSignal;
  onProgress?: (progress: Progress) => void;
}

/** Received chunks are moved into a Blob at this size, which lets the browser keep them on disk. */
const maxBufferedBytes = 16 << 20;

/** An object URL has the origin of the page, so a type that can run script must never reach it. */
const passiveTypePatterns = [
  /^(image|video|audio|font)\/[\w.-]+$/,
  /^text\/(plain|vtt)(; charset=[\w-]+)?$/,
  /^application\/(json|ogg|vnd\.apple\.mpegurl|wasm|zip)$/,
  /^model\/gltf(-binary|\+json)$/,
];

/** The bytes of one blob received so far, across requests. */
export class Download {
  #receivedBytes = 0;
  #parts: Blob[] = [];
  #chunks: Uint8Array<ArrayBuffer>[] = [];
  #bufferedBytes = 0;
  #refusalCount = 0;
  #type = "application/octet-stream";
  /**
   * Whether the last response had neither a length nor a body. Without TLS, Chromium passes on, and may cache, a
   * response whose connection closed inside its headers.
   */
  #hasTruncatedHeaders = false;

  constructor(
    private readonly id: string,
    private readonly hasher: Hasher,
    private readonly router: Router,
    private readonly settings: DownloadSettings,
  ) {}

  get receivedBytes(): number {
    return this.#receivedBytes;
  }

  /** Makes one attempt to receive the missing bytes. */
  async fetchRemainder(): Promise<void> {
    for (let isComplete = false; !isComplete;) {
      isComplete = await this.#fetchChunk();
    }
  }

  /** Receives the missing bytes that one gateway owns, and resolves to whether they were the last. */
  async #fetchChunk(): Promise<boolean> {
    const { signal, stallTimeoutMs } = this.settings;
    // A repeated request is last in the browser's queue, so it waits twice as long.
    for (let responseTimeoutMs = stallTimeoutMs; ; responseTimeoutMs *= 2) {
      const route = this.router.selectRoute(this.id, this.#receivedBytes, this.#refusalCount);
      const watchdog = new Watchdog(route.owner.baseUrl, stallTimeoutMs, responseTimeoutMs, route.owner.probe);
      try {
        return await this.#sendRequest(route, watchdog);
      } catch (error) {
        if (signal?.aborted || !(await watchdog.checkWasQueued())) {
          if (!signal?.aborted && error instanceof GimbalError && error.code === "network") {
            route.owner.suspendRequests();
          }
          throw error;
        }
      }
    }
  }

  async #sendRequest(route: Route, watchdog: Watchdog): Promise<boolean> {
    const [path, offset] = [`/v1/blobs/${this.id}`, this.#receivedBytes];
    const chunkEnd = route.substitute ? offset - (offset % chunkSize) + chunkSize : Infinity;
    const { signal, token } = this.settings;
    const cache = this.#hasTruncatedHeaders ? "reload" : this.settings.cache;
    const awaitNetwork = async <T>(operation: Promise<T>): Promise<T> => {
      try {
        return await watchdog.watchOperation(operation);
      } catch (error) {
        throw new GimbalError("network", `request for ${route.owner.baseUrl}${path} failed: ${error}`);
      }
    };
    try {
      // A single Range is CORS-safelisted, so it needs no preflight request. The first request has none, so that it
      // shares the HTTP cache with images.
      const headers = {
        ...(offset > 0 && { Range: `bytes=${offset}-${route.substitute ? chunkEnd - 1 : ""}` }),
        ...(token && { Authorization: `Bearer ${token}` }),
      };
      const signals = AbortSignal.any(signal ? [signal, watchdog.signal] : [watchdog.signal]);
      const response = await awaitNetwork(this.router.sendRequest(route, path, { headers, cache, signal: signals }));
      if (response.status === 416 && this.#receivedBytes > 0) {
        return true; // No byte is missing. The hash decides whether those received are the blob.
      }
      if (!response.ok || !response.body) {
        this.#refusalCount++;
        throw createStatusError(response);
      }
      this.#refusalCount = 0;
      const reader = response.body.getReader();
      const end = offset === 0 || response.status === 206 ? chunkEnd : Infinity;
      return await this.#receive(response, end, async () => (await awaitNetwork(reader.read())).value);
    } finally {
      watchdog.abortRequest();
    }
  }

  /** Returns the content if it hashes to its ID. */
  async finish(): Promise<Blob> {
    const { id } = this;
    const actualId = this.hasher.computeDigest();
    if (actualId !== id) {
      const code = this.#hasTruncatedHeaders ? "network" : "mismatch";
      throw new GimbalError(code, `the ${this.#receivedBytes} bytes received for ${id} hash to ${actualId}`);
    }
    return this.#createBlob([...this.#parts, ...this.#chunks]);
  }

  /** Stops at about `end` if the blob is longer, and resolves to whether it has received the last byte. */
  async #receive(
    response: Response,
    end: number,
    readChunk: () => Promise<Uint8Array<ArrayBuffer> | undefined>,
  ): Promise<boolean> {
    this.#hasTruncatedHeaders = true;
    let { offset, totalBytes } = getBodyPosition(response, this.#receivedBytes);
    this.#hasTruncatedHeaders = totalBytes === undefined;
    this.#checkSize(totalBytes ?? 0);
    const type = response.headers.get("Content-Type") ?? "";
    if (passiveTypePatterns.some((pattern) => pattern.test(type))) {
      this.#type = type;
    }
    this.settings.onProgress?.({ receivedBytes: this.#receivedBytes, totalBytes });
    for (let chunk = await readChunk(); chunk; chunk = await readChunk()) {
      this.#hasTruncatedHeaders = false;
      // A proxy may ignore Range and repeat bytes.
      await this.#append(chunk.subarray(this.#receivedBytes - offset));
      offset += chunk.length;
      this.settings.onProgress?.({ receivedBytes: this.#receivedBytes, totalBytes });
      if (this.#receivedBytes >= end && this.#receivedBytes < (totalBytes ?? 0)) {
        return false;
      }
    }
    if (this.#receivedBytes < (totalBytes ?? 0)) {
      throw new GimbalError("network", `response ended at byte ${this.#receivedBytes} of ${totalBytes}`);
    }
    return true;
  }

  async #append(chunk: Uint8Array<ArrayBuffer>): Promise<void> {
    if (chunk.length === 0) {
      return;
    }
    this.#checkSize(this.#receivedBytes + chunk.length);
    this.hasher.addBytes(chunk);
    this.#chunks.push(chunk);
    this.#receivedBytes += chunk.length;
    this.#bufferedBytes += chunk.length;
    if (this.#bufferedBytes >= maxBufferedBytes) {
      this.#parts.push(await this.#createBlob(this.#chunks.splice(0)));
      this.#bufferedBytes = 0;
    }
  }

  /** The constructor succeeds even if the browser has no space for the Blob. Only a read shows that. */
  async #createBlob(parts: BlobPart[]): Promise<Blob> {
    const blob = new Blob(parts, { type: this.#type });
    try {
      await blob.slice(-1).arrayBuffer();
    } catch (error) {
      throw new GimbalError("too_large", `the browser cannot store ${this.#receivedBytes} bytes in a Blob: ${error}`);
    }
    return blob;
  }

  #checkSize(size: number): void {
    if (size > this.settings.maxSize) {
      throw new GimbalError("too_large", `blob has at least ${size} bytes, maxSize is ${this.settings.maxSize}`);
    }
  }
}

/** Returns the offset of the body in the blob, which is at most `maxOffset`, and the size of the blob. */
function getBodyPosition(response: Response, maxOffset: number): { offset: number; totalBytes: number | undefined } {
  if (response.status !== 206) {
    const length = response.headers.get("Content-Length");
    return { offset: 0, totalBytes: length ? Number(length) : undefined };
  }
  const header = response.headers.get("Content-Range") ?? "";
  const match = /^bytes (\d+)-(\d+)\/(\d+)$/.exec(header);
  const isComplete = match && Number(match[2]) < Number(match[3]);
  if (!isComplete || Number(match[1]) > maxOffset) {
    const code = isComplete ? "invalid_response" : "network";
    throw new GimbalError(code, `Content-Range is "${header}", expected a range from byte ${maxOffset}`);
  }
  return { offset: Number(match[1]), totalBytes: Number(match[3]) };
}
