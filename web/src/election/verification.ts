import { VerificationError } from "../errors.ts";

/** Runs `verify`, and prefixes the message of its VerificationError with `name`. */
export async function verifyNamed(name: string, verify: () => Promise<void> | void): Promise<void> {
  try {
    await verify();
  } catch (error) {
    if (!(error instanceof VerificationError)) throw error;
    throw new VerificationError(`${name}: ${error.message}`, { cause: error });
  }
}
