/** Undoes the escapes with which mail filters, each in turn, embed a link in their own. */
export function decodeLinkEscapes(text: string): string {
  // Proofpoint writes "-23" for "%23".
  const percentText = /-(25)*23code-/.test(text) ? text.replace(/-(?=[0-9A-F]{2})/g, "%") : text;
  const decodedText = percentText.replace(
    /(%[0-9a-f]{2})+/gi,
    (escapes) => new URLSearchParams(`value=${escapes}`).get("value") ?? "",
  );
  return decodedText === text ? text : decodeLinkEscapes(decodedText);
}
