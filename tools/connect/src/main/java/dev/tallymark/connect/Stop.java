package dev.tallymark.connect;

/** To go on would lose something, and to try again would not help. The message says what to do. */
final class Stop extends RuntimeException {
  Stop(String message) {
    super(message);
  }
}
