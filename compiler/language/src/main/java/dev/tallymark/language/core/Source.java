package dev.tallymark.language.core;

/** A schema or a program, under the name that diagnostics call it by. */
public record Source(String name, String text) {}
