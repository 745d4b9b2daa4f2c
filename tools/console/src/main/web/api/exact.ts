/** JSON whose integers of 64 bits keep every digit, since a rounded answer is a wrong one. */
export function parseExactly<T>(text: string): T {
  if (!/\d{16}/.test(text)) return JSON.parse(text);
  // Strings are matched so as to be skipped, and a marked number cannot be mistaken for one.
  const marked = text.replace(/"(?:[^"\\]|\\.)*"|-?\d[\d.eE+-]*/g, (token) =>
    /^-?\d+$/.test(token) && !Number.isSafeInteger(Number(token)) ? `{"#":"${token}"}` : token,
  );
  return JSON.parse(marked, (_, value) => (value?.["#"] ? BigInt(value["#"]) : value));
}
