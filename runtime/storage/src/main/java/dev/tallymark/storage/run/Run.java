package dev.tallymark.storage.run;

import dev.tallymark.storage.StoredFile;
import java.util.List;

/** One file, whose blocks tell of the rows at the positions from {@code start} to {@code end}. */
public record Run<B>(StoredFile file, long start, long end, List<B> blocks) {}
