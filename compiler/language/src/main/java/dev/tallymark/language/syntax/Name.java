package dev.tallymark.language.syntax;

import dev.tallymark.language.core.Span;

/** An identifier, and where it was written. */
public record Name(String text, Span span) {}
