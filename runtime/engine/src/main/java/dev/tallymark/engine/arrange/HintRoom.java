package dev.tallymark.engine.arrange;

/** The heap that arrangements may use for what only saves them time. */
public interface HintRoom {
  HintRoom UNLIMITED =
      new HintRoom() {
        @Override
        public boolean take(long bytes) {
          return true;
        }

        @Override
        public void giveBack(long bytes) {}
      };

  /** Takes nothing unless it says yes. It refuses even zero bytes while too many are taken. */
  boolean take(long bytes);

  void giveBack(long bytes);
}
