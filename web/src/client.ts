import { Download, type Progress } from "./download.js";
import { GimbalError } from "./errors.js";
import { createHasher } from "./hasher.js";
import { RetryBudget } from "./retry.js";
import { Router } from "./router.js";
import {
  encodeManifest,
  formatHostLabel,
  listEntries,
  type SiteEntry,
  type SiteFiles,
  type SiteUploadOptions,
  type SiteUrlOptions,
  type StoredSite,
  visitEntries,
} from "./site.js";
import {
  addReference,
  computeBlobId,
  extendReference,
  type ReferenceSettings,
  type StoredBlob,
  type UploadOptions,
  uploadContent,
} from "./upload.js";

export type { Progress };

export interface ClientOptions {
  /** How long after a failure a transfer keeps retrying. New bytes renew it. Default: 30,000. */
  retryBudgetMs?: number;
  /** A request that receives nothing for this long is retried; `Infinity` is allowed. Default: 20,000. */
  stallTimeoutMs?: number;
  /** The largest blob to accept, in bytes. Default: 4 GiB. */
  maxSize?: number;
}

export interface DownloadOptions {
  /** A token, stored or signed, whose owner has a reference to a private blob. A request with a token bypasses a CDN's cache. */
  token?: string;
  signal?: AbortSignal;
  /** Called for each chunk. The bytes that it counts are not verified yet. */
  onProgress?: (progress: Progress) => void;
}

/** It is added to the TTL of a site's files, so that only a longer upload has to renew them after the manifest. */
const fileExpiryMarginMs = 10_000;

/** Reads and stores blobs through a gateway, or an edge in front of gateways. */
export class GimbalClient {
  readonly #router: Router;
  readonly #options: Required<ClientOptions>;

  /**
   * @param baseUrl Such as `https://blobs.example.com`, or `""` for the origin of the page. An object of such URLs by
   * gateway ID routes each blob to its owner among them.
   */
  constructor(baseUrl: string | Record<string, string>, options: ClientOptions = {}) {
    const { retryBudgetMs = 30_000, stallTimeoutMs = 20_000, maxSize = 2 ** 32 } = options;
    this.#router = new Router(typeof baseUrl === "string" ? { "": baseUrl } : baseUrl);
    this.#options = { retryBudgetMs, stallTimeoutMs, maxSize };
    for (const [name, value] of Object.entries(this.#options)) {
      if (!(value >= 0)) {
        throw new RangeError(`${name} is ${value}, expected a number of at least 0`);
      }
    }
  }

  /** Returns the URL for an `<img>`, a `<video>` or a link. The gateway verifies such reads; the page does not. */
  getUrl(id: string, filename?: string): string {
    const normalizedId = normalizeId(id);
    const { baseUrl } = this.#router.selectRoute(normalizedId, 0).owner;
    return `${baseUrl}/v1/blobs/${normalizedId}${filename ? `/${encodeURIComponent(filename)}` : ""}`;
  }

  /** Like `getUrl`, with a signed token in the path, so that the URL reads a private blob until the token expires. */
  getSignedUrl(id: string, token: string, filename?: string): string {
    return this.getUrl(id, filename).replace(/\/v1(?=\/blobs\/[0-9a-f]{64}(\/[^/]+)?$)/, getSignedPrefix(token));
  }

  /** Returns the URL of a site's root, for a link or an `<iframe>`. Relative URLs inherit its token. */
  getSiteUrl(id: string, { token, domain }: SiteUrlOptions = {}): string {
    const normalizedId = normalizeId(id);
    const path = `${token === undefined ? "/v1" : getSignedPrefix(token)}/sites/${normalizedId}/`;
    const { baseUrl } = this.#router.selectRoute(normalizedId, 0).owner;
    if (!domain) {
      return baseUrl + path;
    }
    const url = new URL(token ? path : "/", new URL(baseUrl, globalThis.location?.href));
    url.hostname = `${formatHostLabel(normalizedId)}.${domain}`;
    return url.href;
  }

  /**
   * Stores `files` and then their manifest, whose ID is the site's. With a token that may also read, it sends only new
   * content, so a second call resumes the first. No file expires before the manifest.
   */
  async putSite(files: SiteFiles, options: SiteUploadOptions): Promise<StoredSite> {
    if (!options.visibility) {
      throw new TypeError('visibility is missing, expected "public" or "private"');
    }
    const { entries, skippedPaths } = listEntries(files, options.includeHidden);
    await visitEntries(entries, async (entry) => {
      entry.id = await computeBlobId(entry.content, options.signal);
    });
    const manifest = encodeManifest(entries);
    const id = await computeBlobId(manifest);
    const settings = { ...options, ...this.#options, reference: `site/${id}`, onProgress: undefined };
    const distinctEntries = [...new Map(entries.map((entry) => [entry.id, entry])).values()];
    const total = { sentBytes: 0, totalBytes: distinctEntries.reduce((sum, { content }) => sum + content.size, 0) };
    const fileTtl = options.ttl && options.ttl !== "none" ? `${fileExpiryMarginMs}ms${options.ttl}` : options.ttl;
    const fileExpiriesMs = new Map<string, number>();
    await visitEntries(distinctEntries, async (entry) => {
      let reportedBytes = 0;
      const onProgress = ({ sentBytes }: { sentBytes: number }) => {
        [total.sentBytes, reportedBytes] = [total.sentBytes + sentBytes - reportedBytes, sentBytes];
        options.onProgress?.({ ...total });
      };
      fileExpiriesMs.set(entry.id, await this.#storeFile(entry, { ...settings, ttl: fileTtl, onProgress }));
      onProgress({ sentBytes: entry.content.size });
    });
    const stored = await this.#uploadBlob(id, manifest, settings);
    const expiryMs = getExpiryMs(stored);
    await visitEntries(distinctEntries, async (entry) => {
      let fileExpiryMs = fileExpiriesMs.get(entry.id) ?? 0;
      // A local clock that is ahead gives too short a TTL, so each attempt adds at least as much as all earlier ones.
      for (
        let addedMs = fileExpiryMarginMs;
        fileExpiryMs < expiryMs;
        addedMs += Math.max(expiryMs - fileExpiryMs, addedMs)
      ) {
        const ttl = stored.expiresAt ? `${Math.max(expiryMs - Date.now(), 0) + addedMs}ms` : "none";
        const extended = await this.#writeReference(extendReference, entry.id, { ...settings, ttl });
        fileExpiryMs = extended ? getExpiryMs(extended) : await this.#storeFile(entry, { ...settings, ttl });
      }
    });
    return { ...stored, skippedPaths };
  }

  /** Adds or renews the reference to a site's file, and resolves to its expiry. */
  async #storeFile({ id, content }: SiteEntry, options: ReferenceSettings): Promise<number> {
    return getExpiryMs(
      (await this.#writeReference(addReference, id, options)) ?? (await this.#uploadBlob(id, content, options)),
    );
  }

  /** Calls `write`, which is `addReference` or `extendReference`, for the owner of blob `id`. */
  #writeReference(write: typeof addReference, id: string, options: ReferenceSettings): Promise<StoredBlob | undefined> {
    const { owner } = this.#router.selectRoute(id, 0);
    const url = `${owner.baseUrl}/v1/blobs/${id}`;
    return this.#router.watchWrite(owner, options, (signal) => write(url, { ...options, signal }));
  }

  /** Stores `content` under a reference of the token's owner. It retries after refusals and interruptions. */
  async putBlob(content: Blob, options: UploadOptions): Promise<StoredBlob> {
    return this.#uploadBlob(await computeBlobId(content, options.signal), content, options);
  }

  async #uploadBlob(id: string, content: Blob, options: UploadOptions): Promise<StoredBlob> {
    const budget = new RetryBudget(this.#options.retryBudgetMs);
    for (let failureCount = 0; ; failureCount++) {
      // Every second attempt goes to a substitute, since the owner may be cut off from the nodes.
      const { owner, substitute = owner } = this.#router.selectRoute(id, 0, failureCount >> 1);
      const gateway = failureCount % 2 && substitute.isSuspended === owner.isSuspended ? substitute : owner;
      const startMs = performance.now();
      let sendingMs = 0;
      const onProgress: UploadOptions["onProgress"] = (progress) => {
        sendingMs = performance.now() - startMs;
        options.onProgress?.(progress);
      };
      try {
        const settings = { ...options, ...this.#options, onProgress, probe: gateway.probe };
        return await this.#router.watchWrite(gateway, settings, (signal) =>
          uploadContent(`${gateway.baseUrl}/v1/blobs/${id}`, id, content, { ...settings, signal }),
        );
      } catch (error) {
        if (!options.signal?.aborted && error instanceof GimbalError && error.code === "network") {
          gateway.suspendRequests();
        }
        budget.exemptTime(sendingMs);
        await budget.waitForRetry(error, options.signal);
      }
    }
  }

  /** Downloads a blob and resolves once all of it hashes to `id`. It resumes after interruptions. */
  async getBlob(id: string, options: DownloadOptions = {}): Promise<Blob> {
    try {
      return await this.#downloadBlob(id, "default", options);
    } catch (error) {
      if (!(error instanceof GimbalError) || error.code !== "mismatch") {
        throw error;
      }
      // Responses are immutable, so the HTTP cache would otherwise keep serving the wrong bytes.
      return await this.#downloadBlob(id, "reload", options);
    }
  }

  /** Like `getBlob`, as a byte array. */
  async getBytes(id: string, options: DownloadOptions = {}): Promise<Uint8Array<ArrayBuffer>> {
    return new Uint8Array(await (await this.getBlob(id, options)).arrayBuffer());
  }

  async #downloadBlob(id: string, cache: RequestCache, options: DownloadOptions): Promise<Blob> {
    const settings = { ...options, ...this.#options, cache };
    const download = new Download(normalizeId(id), await createHasher(), this.#router, settings);
    const budget = new RetryBudget(this.#options.retryBudgetMs);
    for (;;) {
      const offset = download.receivedBytes;
      try {
        await download.fetchRemainder();
        return await download.finish();
      } catch (error) {
        if (download.receivedBytes > offset) {
          budget.renew();
        }
        await budget.waitForRetry(error, options.signal);
      }
    }
  }
}

function getExpiryMs({ expiresAt }: StoredBlob): number {
  return expiresAt?.getTime() ?? Infinity;
}

function getSignedPrefix(token: string): string {
  if (!/^[\w-]+\.[\w-]+\.[\w-]+$/.test(token)) {
    throw new TypeError("token is not a JWT in the compact encoding");
  }
  return `/v1/signed/${token}`;
}

function normalizeId(id: string): string {
  if (!/^[0-9a-f]{64}$/i.test(id)) {
    throw new TypeError(`blob ID is ${JSON.stringify(id)}, expected 64 hexadecimal digits`);
  }
  return id.toLowerCase();
}
