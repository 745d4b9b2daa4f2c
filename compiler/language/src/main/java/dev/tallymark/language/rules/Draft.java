package dev.tallymark.language.rules;

import dev.tallymark.language.core.Span;
import dev.tallymark.language.syntax.Statement;
import java.util.List;

/** A rule with one head and one conjunction, before it is typed and lowered. */
record Draft(Statement.Effect effect, Item.Read head, List<Item> body, Span span) {}
