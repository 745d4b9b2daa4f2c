package dev.tallymark.storage;

/**
 * A file of the store is missing, or does not hold what was written to it. It is an error, so that
 * nothing takes it for the failure of the program that happened to read the file.
 */
public final class DamagedFile extends Error {
  private final transient StoredFile file;

  public DamagedFile(StoredFile file, String problem) {
    super("the store's file " + file + " " + problem);
    this.file = file;
  }

  /** The JVM has an error of its own for a mapped file that was cut short or cannot be read. */
  public static boolean isShownBy(Throwable thrown) {
    return thrown instanceof DamagedFile
        || (thrown instanceof InternalError
            && String.valueOf(thrown.getMessage()).contains("unsafe memory access"));
  }

  public StoredFile file() {
    return file;
  }
}
