package dev.tallymark.node.fleet;

import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An immutable sorted map whose versions share all pages of entries but those that differ. So two
 * versions are compared a page at a time, and a {@link Summary} is worked out again only for the
 * pages that have changed. Any thread may use it.
 */
public final class PagedMap<V> extends AbstractMap<String, V> implements SortedMap<String, V> {
  /** A pure function of a page's values. Each page remembers its result, so it is a constant. */
  @FunctionalInterface
  public interface Summary<V, S> {
    S of(List<V> page);
  }

  /** Takes a key whose value differs between two maps. Null stands for no value. */
  @FunctionalInterface
  public interface Difference<V> {
    void accept(String key, @Nullable V before, @Nullable V after);
  }

  static final int PAGE_ENTRIES = 64;

  private static final class Page<V> {
    final List<String> keys;
    final List<V> values;
    private final Map<Summary<V, ?>, Object> summaries = new ConcurrentHashMap<>();

    Page(List<Entry<String, V>> entries) {
      keys = entries.stream().map(Entry::getKey).toList();
      values = entries.stream().map(Entry::getValue).toList();
    }

    List<Entry<String, V>> copyOfEntries() {
      var entries = new ArrayList<Entry<String, V>>(keys.size() + 1);
      for (int i = 0; i < keys.size(); i++) {
        entries.add(Map.entry(keys.get(i), values.get(i)));
      }
      return entries;
    }

    @SuppressWarnings("unchecked") // each result is filed under the summary that made it
    <S> S summary(Summary<V, S> summary) {
      return (S) summaries.computeIfAbsent(summary, _ -> summary.of(values));
    }
  }

  /** None is empty. */
  private final List<Page<V>> pages;

  private final int size;

  private PagedMap(List<Page<V>> pages) {
    this.pages = pages;
    int entries = 0;
    for (Page<V> page : pages) {
      entries += page.keys.size();
    }
    size = entries;
  }

  /** The map itself, if it is one of these. */
  public static <V> PagedMap<V> of(SortedMap<String, V> map) {
    return map instanceof PagedMap<V> paged
        ? paged
        : new PagedMap<>(paginate(List.copyOf(map.entrySet())));
  }

  /** All entries of these maps. It shares their pages if each map's keys follow the last one's. */
  static <V> PagedMap<V> union(List<PagedMap<V>> parts) {
    var pages = new ArrayList<Page<V>>();
    for (PagedMap<V> part : parts) {
      if (!part.isEmpty()
          && !pages.isEmpty()
          && pages.getLast().keys.getLast().compareTo(part.firstKey()) >= 0) {
        var all = new TreeMap<String, V>();
        parts.forEach(all::putAll);
        return of(all);
      }
      pages.addAll(part.pages);
    }
    return new PagedMap<>(pages);
  }

  public PagedMap<V> with(String key, V value) {
    if (isEmpty()) {
      return replacing(0, 0, List.of(Map.entry(key, value)));
    }
    int page = pageOf(key);
    int index = Collections.binarySearch(pages.get(page).keys, key);
    List<Entry<String, V>> entries = pages.get(page).copyOfEntries();
    if (index >= 0) {
      entries.set(index, Map.entry(key, value));
    } else {
      entries.add(-index - 1, Map.entry(key, value));
    }
    return replacing(page, page + 1, entries);
  }

  public PagedMap<V> without(String key) {
    if (!containsKey(key)) {
      return this;
    }
    int page = pageOf(key);
    List<Entry<String, V>> entries = pages.get(page).copyOfEntries();
    entries.removeIf(entry -> entry.getKey().equals(key));
    int end = page + 1;
    if (entries.size() < PAGE_ENTRIES / 4 && end < pages.size()) {
      entries.addAll(pages.get(end++).copyOfEntries());
    }
    return replacing(page, end, entries);
  }

  /** One for each page, in order. */
  public <S> List<S> summaries(Summary<V, S> summary) {
    var all = new ArrayList<S>(pages.size());
    for (Page<V> page : pages) {
      all.add(page.summary(summary));
    }
    return all;
  }

  <S> boolean hasPageWhere(Summary<V, S> summary, Predicate<S> test) {
    for (Page<V> page : pages) {
      if (test.test(page.summary(summary))) {
        return true;
      }
    }
    return false;
  }

  /** The values of the pages whose summaries pass the test. */
  <S> Stream<V> valuesOfPagesWhere(Summary<V, S> summary, Predicate<S> test) {
    return pages.stream()
        .filter(page -> test.test(page.summary(summary)))
        .flatMap(page -> page.values.stream());
  }

  /** Visits, in order, the keys whose values are not equal to those of the older map. */
  @SuppressWarnings("ReferenceEquality") // shared pages are passed over
  public void forEachChangeSince(PagedMap<V> older, Difference<V> visitor) {
    var before = new Cursor<>(older.pages);
    var after = new Cursor<>(pages);
    while (before.hasNext() || after.hasNext()) {
      int order =
          !before.hasNext() ? 1 : !after.hasNext() ? -1 : before.key().compareTo(after.key());
      if (order < 0) {
        visitor.accept(before.key(), before.next().getValue(), null);
      } else if (order > 0) {
        visitor.accept(after.key(), null, after.next().getValue());
      } else if (before.page() == after.page()) {
        before.nextPage();
        after.nextPage();
      } else {
        V was = before.next().getValue();
        Entry<String, V> now = after.next();
        if (!was.equals(now.getValue())) {
          visitor.accept(now.getKey(), was, now.getValue());
        }
      }
    }
  }

  @Override
  public int size() {
    return size;
  }

  @Override
  public boolean containsKey(Object key) {
    return get(key) != null;
  }

  @Override
  public @Nullable V get(Object key) {
    if (isEmpty() || !(key instanceof String name)) {
      return null;
    }
    Page<V> page = pages.get(pageOf(name));
    int index = Collections.binarySearch(page.keys, name);
    return index < 0 ? null : page.values.get(index);
  }

  @Override
  public Set<Entry<String, V>> entrySet() {
    return new AbstractSet<>() {
      @Override
      public Iterator<Entry<String, V>> iterator() {
        return new Cursor<>(pages);
      }

      @Override
      public int size() {
        return size;
      }
    };
  }

  @Override
  public @Nullable Comparator<? super String> comparator() {
    return null;
  }

  @Override
  public String firstKey() {
    return pages.getFirst().keys.getFirst();
  }

  @Override
  public String lastKey() {
    return pages.getLast().keys.getLast();
  }

  @Override
  public SortedMap<String, V> subMap(String from, String to) {
    return tailMap(from).headMap(to);
  }

  @Override
  public SortedMap<String, V> headMap(String to) {
    if (isEmpty()) {
      return this;
    }
    int page = pageOf(to);
    List<Entry<String, V>> entries = pages.get(page).copyOfEntries();
    entries.removeIf(entry -> entry.getKey().compareTo(to) >= 0);
    return replacing(page, pages.size(), entries);
  }

  @Override
  public SortedMap<String, V> tailMap(String from) {
    if (isEmpty()) {
      return this;
    }
    int page = pageOf(from);
    List<Entry<String, V>> entries = pages.get(page).copyOfEntries();
    entries.removeIf(entry -> entry.getKey().compareTo(from) < 0);
    return replacing(0, page + 1, entries);
  }

  /** The page that has the key, or would take it. */
  private int pageOf(String key) {
    int low = 0;
    for (int high = pages.size() - 1; low < high; ) {
      int middle = (low + high) >>> 1;
      if (pages.get(middle).keys.getLast().compareTo(key) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private PagedMap<V> replacing(int fromPage, int toPage, List<Entry<String, V>> entries) {
    var next = new ArrayList<>(pages.subList(0, fromPage));
    next.addAll(paginate(entries));
    next.addAll(pages.subList(toPage, pages.size()));
    return new PagedMap<>(next);
  }

  private static <V> List<Page<V>> paginate(List<Entry<String, V>> entries) {
    var pages = new ArrayList<Page<V>>();
    for (int from = 0, left = Math.ceilDiv(entries.size(), PAGE_ENTRIES); left > 0; left--) {
      int to = from + (entries.size() - from) / left;
      pages.add(new Page<>(entries.subList(from, to)));
      from = to;
    }
    return pages;
  }

  private static final class Cursor<V> implements Iterator<Entry<String, V>> {
    private final List<Page<V>> pages;
    private int page;
    private int index;

    Cursor(List<Page<V>> pages) {
      this.pages = pages;
    }

    Page<V> page() {
      return pages.get(page);
    }

    String key() {
      return page().keys.get(index);
    }

    void nextPage() {
      page++;
      index = 0;
    }

    @Override
    public boolean hasNext() {
      return page < pages.size();
    }

    @Override
    public Entry<String, V> next() {
      if (!hasNext()) {
        throw new NoSuchElementException();
      }
      Entry<String, V> entry = Map.entry(key(), page().values.get(index));
      if (++index == page().keys.size()) {
        nextPage();
      }
      return entry;
    }
  }
}
