export { GimbalClient } from "./client.js";
export { GimbalError } from "./errors.js";
