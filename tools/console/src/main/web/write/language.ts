import { HighlightStyle, StreamLanguage, syntaxHighlighting } from "@codemirror/language";
import { tags } from "@lezer/highlight";

export const DIRECTIVES = ["decl", "import", "output", "state", "type"];
export const TYPES = ["symbol", "number", "unsigned", "float", "time"];
export const AGGREGATES = [
  "count",
  "sum",
  "min",
  "max",
  "mean",
  "median",
  "percentile",
  "top",
  "bottom",
];
export const FUNCTORS: Record<string, string[]> = {
  bucket: ["time", "period"],
  tick: ["period", "w"],
  cat: ["a", "b"],
  strlen: ["text"],
  substr: ["text", "start", "length"],
  upper: ["text"],
  lower: ["text"],
  trim: ["text"],
  replace: ["text", "old", "new"],
  index_of: ["text", "part"],
  split_part: ["text", "separator", "n"],
  if: ["condition", "then", "otherwise"],
  abs: ["value"],
  round: ["value", "digits"],
  floor: ["value"],
  ceil: ["value"],
  sqrt: ["value"],
  ln: ["value"],
  exp: ["value"],
  div_round: ["dividend", "divisor"],
  to_fixed: ["text", "digits"],
  format_fixed: ["value", "digits"],
  start_of: ["time", "unit", "zone"],
  end_of: ["time", "unit", "zone"],
  part_of: ["time", "part", "zone"],
  format_time: ["time", "pattern", "zone"],
  hop: ["time", "length", "step"],
  range: ["from", "to"],
  match: ["pattern", "text"],
  contains: ["part", "text"],
  to_number: ["value"],
  to_unsigned: ["value"],
  to_float: ["value"],
  to_string: ["value"],
};

/** Only for colour. What a text means is for the node's compiler to say. */
export const rules = StreamLanguage.define<{ inComment: boolean }>({
  startState: () => ({ inComment: false }),
  token(stream, state) {
    if (state.inComment || stream.match("/*")) {
      state.inComment = !stream.match(/^.*?\*\//);
      if (state.inComment) stream.skipToEnd();
      return "comment";
    }
    if (stream.eatSpace()) return null;
    if (stream.match(/^\/\/.*/)) return "comment";
    if (stream.match(/^"(?:[^"\\]|\\.)*"?/)) return "string";
    if (
      stream.match(
        /^\.(?:decl|import|output|input|state|late|reference|type|printsize|pragma|plan)\b/,
      )
    )
      return "keyword";
    if (stream.match(/^\d+(?:\.\d+)?\w*/)) return "number";
    if (stream.match(/^(?::-|!(?!=)|@)/)) return "keyword";
    if (!stream.match(/^[A-Za-z_?][\w?]*/)) {
      stream.next();
      return null;
    }
    const word = stream.current();
    if (AGGREGATES.includes(word) || Object.hasOwn(FUNCTORS, word)) return "keyword";
    if (stream.match(/^\s*[({]/, false)) return "className";
    if (stream.match(/^\s*:(?!-)/, false)) return "propertyName";
    return TYPES.includes(word) ? "typeName" : null;
  },
  languageData: { commentTokens: { line: "//", block: { open: "/*", close: "*/" } } },
});

export const colours = syntaxHighlighting(
  HighlightStyle.define([
    { tag: tags.comment, class: "tok-comment" },
    { tag: tags.string, class: "tok-string" },
    { tag: tags.number, class: "tok-number" },
    { tag: tags.keyword, class: "tok-keyword" },
    { tag: tags.className, class: "tok-relation" },
    { tag: tags.propertyName, class: "tok-column" },
    { tag: tags.typeName, class: "tok-type" },
  ]),
);
