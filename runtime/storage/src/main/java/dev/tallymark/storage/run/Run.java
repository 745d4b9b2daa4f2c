package dev.tallymark.storage.run;

import dev.tallymark.storage.StoredFile;

/** One file, whose contents tell of the rows at the positions from {@code start} to {@code end}. */
public record Run<C>(StoredFile file, long start, long end, C contents) {}
