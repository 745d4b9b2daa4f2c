package dev.tallymark.cli;

import dev.tallymark.cli.remote.Exit;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import org.jspecify.annotations.Nullable;

/** Remembers a failure to write, which a {@code PrintStream} would swallow, for the exit code. */
final class StandardOutput extends OutputStream {
  /** What a shell gives for a command that is ended because its pipe's reader has gone. */
  static final int CLOSED_PIPE = 141;

  private final OutputStream target;
  private volatile @Nullable IOException failure;

  StandardOutput(OutputStream target) {
    this.target = target;
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    if (failure instanceof IOException earlier) {
      // A file with a hole in it is worse than a short one.
      throw earlier;
    }
    try {
      target.write(bytes, offset, length);
    } catch (IOException e) {
      failure = e;
      throw e;
    }
  }

  /** The exit code of a command that has returned {@code status}. */
  int exitCode(int status, PrintStream errors) {
    if (!(failure instanceof IOException e)) {
      return status;
    }
    boolean closedPipe = String.valueOf(e.getMessage()).contains("Broken pipe");
    if (!closedPipe) {
      errors.println(
          "error: The output is incomplete, because it could not be written: " + e.getMessage());
    }
    if (status != Exit.DONE.code() && status != Exit.IN_PART.code()) {
      return status;
    }
    return closedPipe ? CLOSED_PIPE : Exit.USAGE.code();
  }
}
