import {
  type Completion,
  type CompletionContext,
  type CompletionResult,
  snippetCompletion,
} from "@codemirror/autocomplete";
import type { Relation, Schema } from "../api/types";
import { AGGREGATES, DIRECTIVES, FUNCTORS, TYPES } from "./language";

const AGGREGATED: Record<string, string> = {
  count: "",
  percentile: "(${95}) ${x}",
  top: "(${10}) ${x}",
  bottom: "(${10}) ${x}",
};

/** Those that a text declares, whether or not it compiles. */
function declaredIn(text: string): Relation[] {
  return [...text.matchAll(/\.(?:decl|state)\s+(\w+)\s*\(([^)]*)\)/g)].map(([, name, columns]) => ({
    name: name!,
    columns: [...columns!.matchAll(/(\w+)\s*:\s*(\w+)/g)].map(([, name, type]) => ({
      name: name!,
      type: type!,
      role: "plain",
    })),
  }));
}

const plain = (labels: string[], type: string): Completion[] =>
  labels.map((label) => ({ label, type }));
const signature = ({ columns }: Relation) => `(${columns.map((column) => column.name).join(", ")})`;
const call = (name: string, parameters: string[]) =>
  `${name}(${parameters.map((one) => `\${${one}}`).join(", ")})`;

export const completionFrom =
  (schema: Schema) =>
  (context: CompletionContext): CompletionResult | null => {
    const word = context.matchBefore(/\w*/)!;
    // With strings and comments blanked, so that one which is still open shows.
    const before = context.state
      .sliceDoc(0, word.from)
      .replace(/"(?:[^"\\\n]|\\.)*"|\/\/.*\n|\/\*[^]*?\*\//g, " ");
    if (/(?:"|\/\/)[^\n]*$|\/\*/.test(before) || /^\d/.test(word.text)) return null;
    const declared = declaredIn(context.state.doc.toString());
    const offer = (options: Completion[]) => ({ from: word.from, options, validFor: /^\w*$/ });

    const [, inside, given] = /(\w+)\{((?:[^{}]*,)?)\s*$/.exec(before.slice(-500)) ?? [];
    const relation = [...schema.streams, ...schema.references, ...schema.statics, ...declared].find(
      ({ name }) => name === inside,
    );
    if (relation) {
      const used = [...given!.matchAll(/(\w+)\s*:/g)].map(([, name]) => name);
      return offer(
        relation.columns
          .filter(({ name }) => !used.includes(name))
          .map(({ name, type, role }, i) => ({
            label: name,
            apply: `${name}: `,
            type: "property",
            detail: role === "plain" ? type : `${type}, ${role}`,
            boost: -i,
          })),
      );
    }
    if (/(?:^|\s)\.$/.test(before)) return offer(plain(DIRECTIVES, "keyword"));
    if (/\.output\s+$/.test(before))
      return offer(
        plain(
          declared.map(({ name }) => name),
          "class",
        ),
      );
    if (/\.(?:decl|state)\s[^)]*$/.test(before)) {
      return /:\s*$/.test(before)
        ? offer(plain([...TYPES, ...Object.keys(schema.types)], "type"))
        : null;
    }
    // A single letter is most often a variable.
    if (word.text.length < 2 && !context.explicit) return null;
    return offer([
      ...schema.streams.map((one) =>
        snippetCompletion(`${one.name}{\${}}`, {
          label: one.name,
          type: "class",
          detail: "stream",
          info: signature(one),
          boost: one.late ? 0 : 2,
        }),
      ),
      ...schema.references.map((one) =>
        snippetCompletion(`${one.name}{\${}} @ \${t}`, {
          label: one.name,
          type: "class",
          detail: "reference",
          info: signature(one),
          boost: 2,
        }),
      ),
      ...[...schema.statics, ...declared].map((one) =>
        snippetCompletion(
          call(
            one.name,
            one.columns.map(({ name }) => name),
          ),
          { label: one.name, type: "class", detail: signature(one), boost: 1 },
        ),
      ),
      ...Object.entries(FUNCTORS).map(([label, parameters]) =>
        snippetCompletion(call(label, parameters), {
          label,
          type: "function",
          detail: `(${parameters.join(", ")})`,
        }),
      ),
      ...AGGREGATES.map((label) =>
        snippetCompletion(`${label}${AGGREGATED[label] ?? " ${x}"} : { \${} }`, {
          label,
          type: "keyword",
        }),
      ),
    ]);
  };
