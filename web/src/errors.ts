/** Data from a server or a file is malformed or fails a check. */
export class VerificationError extends Error {
  override name = "VerificationError";
}
