package dev.tallymark.storage.block;

/** A {@link Block} on its way to a file. Its lines are the first {@code length} bytes. */
@SuppressWarnings("ArrayRecordComponent") // Images are never compared.
public record BlockImage(byte[] lines, int length, long salt, byte[] header) {}
