import { type Diagnostic as Lint, setDiagnostics } from "@codemirror/lint";
import { StateEffect, StateField } from "@codemirror/state";
import { Decoration, type DecorationSet, EditorView, WidgetType } from "@codemirror/view";
import type { Accepted, Analysis, Diagnostic } from "../api/types";
import { moduleOf, rulesOf, verdictOf } from "./verdicts";

class Verdict extends WidgetType {
  constructor(
    readonly text: string,
    readonly waits: boolean,
  ) {
    super();
  }

  eq(other: Verdict) {
    return other.text === this.text;
  }

  toDOM() {
    const line = document.createElement("div");
    line.className = `rule-mark ${this.waits ? "waits" : "streams"}`;
    line.appendChild(document.createElement("span")).textContent = this.text;
    return line;
  }
}

const setMarks = StateEffect.define<DecorationSet>();

/** Marks move with the text, and outlast an error, so that lines do not jump as one types. */
export const ruleMarks = StateField.define<DecorationSet>({
  create: () => Decoration.none,
  update(marks, transaction) {
    const newer = transaction.effects.find((effect) => effect.is(setMarks))?.value;
    if (newer || !transaction.docChanged) return newer ?? marks;
    const moved = marks.map(transaction.changes);
    return moved.update({ filter: (from) => transaction.newDoc.lineAt(from).from === from });
  },
  provide: (field) => EditorView.decorations.from(field),
});

function marksOf(analysis: Accepted, view: EditorView): DecorationSet {
  const marks = new Map<string, ReturnType<Decoration["range"]>>();
  for (const rule of rulesOf(analysis).filter((one) => !moduleOf(one.relation))) {
    const { text, waits } = verdictOf(rule, analysis);
    const mark = Decoration.widget({ widget: new Verdict(text, waits), block: true, side: -1 });
    marks.set(`${rule.line} ${text}`, mark.range(view.state.doc.line(rule.line).from));
  }
  return Decoration.set([...marks.values()], true);
}

function lintOf({ start = 0, end = 0, severity, message, help }: Diagnostic, length: number): Lint {
  return {
    from: Math.min(start, length),
    to: Math.min(end, length),
    severity,
    message: help ? `${message}\n${help}` : message,
  };
}

/** The analysis must be of the text that the editor has now. */
export function showAnalysis(view: EditorView, analysis: Analysis) {
  const lints = analysis.diagnostics.map((one) => lintOf(one, view.state.doc.length));
  view.dispatch(setDiagnostics(view.state, lints), {
    effects: analysis.accepted ? setMarks.of(marksOf(analysis, view)) : [],
  });
}
