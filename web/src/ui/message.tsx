import { type MessageKey, type MessageValues, splitMessage } from "./translation.ts";

/** A translated message in which each value keeps the direction of its own script. */
export function Message({ id, values }: { id: MessageKey; values: MessageValues }) {
  return (
    <>
      {splitMessage(id, values).map((part, index) =>
        index % 2 ? <bdi key={index}>{part}</bdi> : part,
      )}
    </>
  );
}
