import { expect, test } from "vitest";
import { extractCode } from "../../src/election/credentials.ts";
import { vectors } from "../support/vectors.ts";

const { code } = vectors.device;
const link = `https://vote.example.org/#code=${code}`;
const TOKEN = "a1".repeat(14);

test.for([
  `Your voting code: ${code}`,
  `${code}.`,
  `Dear member 12345, "${code}" is your code for 2027`,
  code.replace(/../g, "$&\u200b\u00ad"),
  code.replace(/\w/g, (character) => String.fromCharCode(character.charCodeAt(0) + 0xfee0)),
  `https://vote.example.org/#code=${code}?utm_source=x`,
  `(https://vote.example.org/?utm_source=x#code=${code})`,
  `https://vote.example.org/#code=${code.replaceAll("-", "%20")}%E2%80%8B`,
  `https://filter.example.com/?url=${encodeURIComponent(link)}&data=${TOKEN}&reserved=0`,
  `https://filter.example.com/?q=${encodeURIComponent(encodeURIComponent(link))}&zipcode=1`,
  `https://filter.example.com/v2/url?u=https-3A__vote.example.org_-23code-3D${code.replaceAll("-", "-2D")}&d=Dw`,
  `https://filter.example.com/v3/__https://vote.example.org/*code=${code}__;Iw!!${TOKEN}$`,
  `100% sure: %E2 ${code}`,
  `${code} https://vote.example.org/#code=${code}`,
])("finds the code in %j", (text) => {
  expect(extractCode(text)).toBe(code.replaceAll("-", ""));
});

test.for([
  [`https://filter.example.com/s/${TOKEN}?domain=vote.example.org`, "link"],
  [`https://filter.example.com/?url=${encodeURIComponent(link.slice(0, -5))}&d=${TOKEN}`, "length"],
  [`https://vote.example.org/#code=2${code.slice(1)}`, "checksum"],
] as const)("reports for %j the defect %s", ([text, defect]) => {
  expect(() => extractCode(text)).toThrow(defect);
});

test("refuses a text with two members' codes", () => {
  expect(() => extractCode(`${code} and 0004-V2W4-RHX0-W6DG-5HSR-0R06-MG6M`)).toThrow("ambiguous");
});
