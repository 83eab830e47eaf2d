export { type ClientOptions, type DownloadOptions, GimbalClient, type Progress } from "./client.js";
export { type ErrorCode, GimbalError } from "./errors.js";
export type { SiteFiles, SiteUploadOptions, SiteUrlOptions, StoredSite } from "./site.js";
export type { StoredBlob, UploadOptions } from "./upload.js";
