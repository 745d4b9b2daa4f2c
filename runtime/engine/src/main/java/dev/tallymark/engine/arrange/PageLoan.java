package dev.tallymark.engine.arrange;

import dev.tallymark.engine.Page;
import dev.tallymark.engine.Pages;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Consumer;

/** Some of a program's pages, for state that is thrown away whole while the program goes on. */
final class PageLoan implements Pages {
  private final Pages lender;
  private final Set<Page> taken = new LinkedHashSet<>(0);
  private long smallArrayBytes;

  PageLoan(Pages lender) {
    this.lender = lender;
  }

  @Override
  public Page take() {
    Page page = lender.take();
    taken.add(page);
    return page;
  }

  @Override
  public Page take(Consumer<Page> moved) {
    var page = new Page[1];
    page[0] =
        lender.take(
            copy -> {
              taken.remove(page[0]);
              taken.add(copy);
              page[0] = copy;
              moved.accept(copy);
            });
    taken.add(page[0]);
    return page[0];
  }

  @Override
  public void countSmallArrays(long bytes) {
    smallArrayBytes += bytes;
    lender.countSmallArrays(bytes);
  }

  @Override
  public void give(Page page) {
    taken.remove(page);
    lender.give(page);
  }

  /** Nothing that has used it so far may be touched again. */
  void giveAllBack() {
    taken.forEach(lender::give);
    taken.clear();
    countSmallArrays(-smallArrayBytes);
  }
}
