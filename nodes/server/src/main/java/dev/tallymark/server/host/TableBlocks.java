package dev.tallymark.server.host;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Finds the blocks of a depot's table file by their shape, for when RocksDB cannot: without the
 * footer or the index it reads nothing of a file. The checksums depend on the footer too, so what
 * this finds may be damaged, and its reader must be able to tell.
 */
final class TableBlocks {
  private static final int ZSTD_MAGIC = 0xFD2FB528;
  private static final int ZSTD_HEADER_BYTES = 18;
  private static final int PAGE_BYTES = 4 << 10;
  private static final int MAX_KEY_BYTES = 4 << 10;
  private static final int MAX_BLOCK_BYTES = 64 << 20;

  /** Each key is followed by its kind of write, and a sequence number. */
  private static final int KEY_TRAILER_BYTES = 8;

  private static final byte PUT = 1;

  /** The other bits of a block's last number are flags. */
  private static final int RESTARTS_MASK = (1 << 24) - 1;

  private record Item(byte[] key, boolean isPut, ByteBuffer value) {}

  /** {@code bytes} may reach past the end of one that is compressed. */
  private record Block(int offset, int bytes, byte[] first, byte[] last) {
    boolean mayHold(byte[] key) {
      return Arrays.compareUnsigned(first, key) <= 0 && Arrays.compareUnsigned(key, last) <= 0;
    }
  }

  private final Path file;
  private final List<Block> blocks = new ArrayList<>();
  private boolean metErrors;

  TableBlocks(Path file) {
    this.file = file;
    try (var channel = FileChannel.open(file);
        var arena = Arena.ofConfined()) {
      long size = Math.min(channel.size(), Integer.MAX_VALUE - PAGE_BYTES);
      survey(read(channel, 0, arena.allocate(size).asByteBuffer()));
    } catch (IOException _) {
      metErrors = true;
    }
  }

  /** Whether the device failed to give some of the file, which it may give later. */
  boolean metErrors() {
    return metErrors;
  }

  List<byte[]> valuesOf(byte[] key) {
    return blocks.stream()
        .filter(block -> block.mayHold(key))
        .flatMap(this::itemsOf)
        .filter(item -> item.isPut && Arrays.equals(item.key, key))
        .map(item -> take(item.value, item.value.remaining()))
        .toList();
  }

  Optional<byte[]> nextKey(byte[] from) {
    return blocks.stream()
        .flatMap(
            block -> block.mayHold(from) ? itemsOf(block).map(Item::key) : Stream.of(block.first))
        .filter(key -> Arrays.compareUnsigned(key, from) >= 0)
        .min(Arrays::compareUnsigned);
  }

  private Stream<Item> itemsOf(Block block) {
    try (var channel = FileChannel.open(file)) {
      return itemsAt(read(channel, block.offset, ByteBuffer.allocate(block.bytes))).stream();
    } catch (IOException _) {
      return Stream.empty(); // The next question tries again.
    }
  }

  private void survey(ByteBuffer content) {
    for (int at = 0; at < content.capacity() - Integer.BYTES; at++) {
      // The first key of a block shares nothing with an earlier one.
      boolean compressed = content.getInt(at) == ZSTD_MAGIC;
      if (compressed || (content.get(at) == 0 && content.get(at + 1) != 0)) {
        List<Item> items = itemsAt(content.position(at));
        if (!items.isEmpty()) {
          blocks.add(
              new Block(at, content.position() - at, items.getFirst().key, items.getLast().key));
          at = compressed ? at : content.position() - 1;
        }
      }
    }
  }

  /** Moves the position past the block that begins there. Empty if none does. */
  private static List<Item> itemsAt(ByteBuffer content) {
    return content.getInt(content.position()) == ZSTD_MAGIC
        ? decompress(content).map(TableBlocks::plainItemsAt).orElse(List.of())
        : plainItemsAt(content);
  }

  private static Optional<ByteBuffer> decompress(ByteBuffer content) {
    long size = Zstd.getFrameContentSize(take(content.duplicate(), ZSTD_HEADER_BYTES));
    if (size <= 0 || size > MAX_BLOCK_BYTES) {
      return Optional.empty();
    }
    // RocksDB compresses a block only if that makes it smaller.
    var frame = new ByteArrayInputStream(take(content, (int) size));
    try (var plain = new ZstdInputStreamNoFinalizer(frame)) {
      return Optional.of(
          ByteBuffer.wrap(plain.readNBytes((int) size)).order(ByteOrder.LITTLE_ENDIAN));
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  /** Items, then the offsets of those that share no prefix, which begin with 0, and their count. */
  private static List<Item> plainItemsAt(ByteBuffer content) {
    var items = new ArrayList<Item>();
    byte[] key = new byte[0];
    int unshared = 0;
    while (content.remaining() >= Integer.BYTES && content.getInt(content.position()) != 0) {
      int shared = varint(content);
      int own = varint(content);
      int valueBytes = varint(content);
      if (Math.min(shared, Math.min(own, valueBytes)) < 0
          || shared > key.length
          || own > MAX_KEY_BYTES
          || shared + own < KEY_TRAILER_BYTES
          || valueBytes > content.remaining() - own) {
        return List.of();
      }
      unshared += shared == 0 ? 1 : 0;
      key = Arrays.copyOf(key, shared + own);
      content.get(key, shared, own);
      int end = key.length - KEY_TRAILER_BYTES;
      ByteBuffer value = content.slice(content.position(), valueBytes);
      items.add(new Item(Arrays.copyOf(key, end), key[end] == PUT, value));
      content.position(content.position() + valueBytes);
    }
    for (int count = 0; count <= unshared && content.remaining() >= Integer.BYTES; count++) {
      if ((content.getInt() & RESTARTS_MASK) == count && count > 0) {
        return items;
      }
    }
    return List.of();
  }

  /** Negative if there is none. */
  private static int varint(ByteBuffer content) {
    int value = 0;
    for (int shift = 0; shift < Integer.SIZE && content.hasRemaining(); shift += 7) {
      byte next = content.get();
      value |= (next & 0x7F) << shift;
      if (next >= 0) {
        return value;
      }
    }
    return -1;
  }

  private static byte[] take(ByteBuffer content, int atMost) {
    byte[] bytes = new byte[Math.min(atMost, content.remaining())];
    content.get(bytes);
    return bytes;
  }

  /** A page that the device does not give is left as zeros. */
  private ByteBuffer read(FileChannel channel, long offset, ByteBuffer into) {
    for (int at = 0; at < into.capacity(); at += PAGE_BYTES) {
      ByteBuffer page = into.slice(at, Math.min(PAGE_BYTES, into.capacity() - at));
      try {
        while (page.hasRemaining() && channel.read(page, offset + at + page.position()) > 0) {
          // Each read moves the page's position.
        }
      } catch (IOException _) {
        metErrors = true;
      }
    }
    return into.order(ByteOrder.LITTLE_ENDIAN);
  }
}
