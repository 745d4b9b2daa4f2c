package dev.tallymark.storage;

/**
 * A file of the store is missing, or does not hold what was written to it. It is an error, so that
 * nothing takes it for the failure of the program that happened to read the file.
 */
public final class DamagedFile extends Error {
  private final transient StoredFile file;

  public DamagedFile(StoredFile file, String problem) {
    super("the store's file %016x %s".formatted(file.id(), problem));
    this.file = file;
  }

  public StoredFile file() {
    return file;
  }
}
