package dev.tallymark.storage;

/** A file of the store is missing, or does not hold what was written to it. */
public final class DamagedFile extends RuntimeException {
  private final transient StoredFile file;

  public DamagedFile(StoredFile file, String problem) {
    super("the store's file %016x %s".formatted(file.id(), problem));
    this.file = file;
  }

  public StoredFile file() {
    return file;
  }
}
