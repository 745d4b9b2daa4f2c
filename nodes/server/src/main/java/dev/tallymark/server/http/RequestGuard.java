package dev.tallymark.server.http;

import dev.tallymark.server.wire.ConnectionGuard;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.http.impl.HttpServerConnection;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/**
 * Bounds what one HTTP connection can make a node hold before a handler has taken its request:
 * unfinished headers, requests that wait behind another, and replies that nobody reads.
 */
final class RequestGuard extends ChannelDuplexHandler {
  /** It is checked after each slice, so a few more may pass. */
  static final int MAX_HEADERS = 100;

  static final int MAX_UNANSWERED = 32;

  private static final int SLICE_BYTES = 512;

  /** A stranger who completes no request for one whole period is closed. */
  private static final long STRANGER_SECONDS = 60;

  private final Channel channel;
  private final ConnectionGuard guard;
  private int unanswered;
  private long received;
  private long bodyLeft;

  // Since the decoder last gave anything out.
  private long unparsedBytes;
  private int unparsedLines;

  private long requests;
  private long requestsAtLastLook;
  private boolean aborted;

  private RequestGuard(Channel channel) {
    this.channel = channel;
    guard = ConnectionGuard.of(channel);
  }

  static void install(HttpConnection connection) {
    var own = new RequestGuard(channelOf(connection));
    own.channel.pipeline().addBefore("httpDecoder", null, own.new Slicer());
    own.channel.pipeline().addBefore("handler", null, own);
    Future<?> timer =
        own.channel
            .eventLoop()
            .scheduleWithFixedDelay(
                own::closeIfIdleStranger, STRANGER_SECONDS, STRANGER_SECONDS, TimeUnit.SECONDS);
    own.channel.closeFuture().addListener(_ -> timer.cancel(false));
  }

  /** The connection has shown a valid token of this caller. */
  static void admit(HttpConnection connection, String caller) {
    Channel channel = channelOf(connection);
    ConnectionGuard.of(channel).admit(channel, caller);
  }

  private static Channel channelOf(HttpConnection connection) {
    return ((HttpServerConnection) connection).channelHandlerContext().channel();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    unparsedBytes = 0;
    unparsedLines = 0;
    if (message instanceof HttpRequest request) {
      requests++;
      bodyLeft = request.decoderResult().isSuccess() ? HttpUtil.getContentLength(request, 0L) : 0;
      if (++unanswered > MAX_UNANSWERED) {
        abort();
      }
    }
    if (message instanceof HttpContent piece) {
      bodyLeft -= piece.content().readableBytes();
    }
    if (aborted) {
      ReferenceCountUtil.release(message);
    } else {
      context.fireChannelRead(message);
    }
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    boolean interim = false;
    if (message instanceof HttpResponse response) {
      interim = response.status().equals(HttpResponseStatus.CONTINUE);
      // A health probe that keeps its connection is asked to make another, before it is evicted.
      if (!interim && guard.isHeavyStranger(channel)) {
        response.headers().set("Connection", "close");
      }
    }
    if (message instanceof LastHttpContent && !interim) {
      context.write(message, promise.unvoid().addListener(_ -> unanswered--));
    } else {
      context.write(message, promise);
    }
    if (!channel.isWritable()) {
      guard.setUnsentBytes(channel, channel.bytesBeforeWritable());
    }
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (channel.isWritable()) {
      guard.setUnsentBytes(channel, 0);
    }
    context.fireChannelWritabilityChanged();
  }

  private void closeIfIdleStranger() {
    if (requests == requestsAtLastLook && !guard.isKnown(channel)) {
      abort();
    }
    requestsAtLastLook = requests;
  }

  private void abort() {
    if (!aborted) {
      aborted = true;
      ConnectionGuard.abort(channel);
    }
  }

  /**
   * Hands the decoder a little at a time, except within a body of known length. One read of tiny
   * headers or requests would otherwise become megabytes of objects before any limit could act.
   */
  private final class Slicer extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      var bytes = (ByteBuf) message;
      try {
        while (bytes.isReadable() && !aborted) {
          long most = Math.max(SLICE_BYTES, bodyLeft);
          pass(context, bytes.readRetainedSlice((int) Math.min(most, bytes.readableBytes())));
        }
      } finally {
        bytes.release();
      }
    }

    private void pass(ChannelHandlerContext context, ByteBuf slice) {
      received += slice.readableBytes();
      unparsedBytes += slice.readableBytes();
      unparsedLines += bodyLeft > 0 ? 0 : lines(slice);
      context.fireChannelRead(slice);
      // A known caller's bodies are counted by Bodies. A stranger's may wait here for the gate.
      long held = guard.isKnown(channel) ? unparsedBytes : received;
      if (!guard.setHeldBytes(channel, held) || unparsedLines > MAX_HEADERS) {
        abort();
      }
    }

    private static int lines(ByteBuf slice) {
      int lines = 0;
      for (int at = slice.readerIndex(); at < slice.writerIndex(); at++) {
        lines += slice.getByte(at) == '\n' ? 1 : 0;
      }
      return lines;
    }
  }
}
