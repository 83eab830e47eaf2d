import { createBLAKE3, type IHasher } from "hash-wasm";

/** A page can have only about 125 WebAssembly memories, so all hashers share one instance. */
let sharedInstance: Promise<IHasher> | undefined;

/** An incremental BLAKE3 hash. */
export class Hasher {
  #state: Uint8Array;

  constructor(private readonly instance: IHasher) {
    this.#state = instance.init().save();
  }

  addBytes(bytes: Uint8Array): void {
    this.#state = this.instance.load(this.#state).update(bytes).save();
  }

  computeDigest(): string {
    return this.instance.load(this.#state).digest("hex");
  }
}

export async function createHasher(): Promise<Hasher> {
  sharedInstance ??= createBLAKE3().catch((error) => {
    sharedInstance = undefined;
    throw error;
  });
  return new Hasher(await sharedInstance);
}
