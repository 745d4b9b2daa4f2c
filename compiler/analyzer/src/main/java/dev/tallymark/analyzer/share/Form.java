package dev.tallymark.analyzer.share;

import dev.tallymark.analyzer.plan.Stage;
import dev.tallymark.language.core.Schema;
import dev.tallymark.seal.In;
import dev.tallymark.seal.Out;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A depot's stage in canonical form: all that an engine needs, without the names that a program
 * chose or the stage that its tuples go to. Stages with equal forms send equal tuples.
 */
public final class Form {
  private final byte[] bytes;
  private final long id;

  private Form(byte[] bytes, long id) {
    this.bytes = bytes;
    this.id = id;
  }

  static Form of(Stage stage, Schema schema) {
    byte[] bytes = FormWriter.write(stage, schema);
    try {
      return new Form(
          bytes, ByteBuffer.wrap(MessageDigest.getInstance("SHA-256").digest(bytes)).getLong());
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every JDK has SHA-256", e);
    }
  }

  /** The first 64 bits of its SHA-256. */
  public long id() {
    return id;
  }

  int bytes() {
    return Long.BYTES + bytes.length;
  }

  public Stage stage(Schema schema) {
    return FormReader.read(bytes, schema);
  }

  void write(Out out) {
    out.fixed(id).bytes(bytes);
  }

  static Form read(In in) {
    long id = in.fixed();
    return new Form(in.bytes(), id);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Form form && Arrays.equals(bytes, form.bytes);
  }

  @Override
  public int hashCode() {
    return Long.hashCode(id);
  }

  @Override
  public String toString() {
    return Long.toHexString(id);
  }
}
