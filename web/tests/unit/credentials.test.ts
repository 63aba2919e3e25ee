import { expect, test } from "vitest";
import { extractCode } from "../../src/election/credentials.ts";
import { vectors } from "../support/vectors.ts";

const { code } = vectors.device;

test.for([
  `Your voting code: ${code}`,
  `${code}.`,
  `Dear member 12345, "${code}" is your code for 2027`,
  code.replace(/../g, "$&\u200b\u00ad"),
  code.replace(/\w/g, (character) => String.fromCharCode(character.charCodeAt(0) + 0xfee0)),
  `https://vote.example.org/#code=${code}?utm_source=x`,
  `(https://vote.example.org/?utm_source=x#code=${code})`,
  `https://vote.example.org/#code=${code.replaceAll("-", "%20")}%E2%80%8B`,
  `${code} https://vote.example.org/#code=${code}`,
])("finds the code in %j", (text) => {
  expect(extractCode(text)).toBe(code.replaceAll("-", ""));
});

test("refuses a text with two members' codes", () => {
  expect(() => extractCode(`${code} and 0004-V2W4-RHX0-W6DG-5HSR-0R06-MG6M`)).toThrow("ambiguous");
});
