package dev.tallymark.flink.job;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedWriter;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.net.InetAddress;
import java.net.Socket;
import org.apache.flink.api.common.eventtime.Watermark;
import org.apache.flink.api.connector.sink2.Sink;
import org.apache.flink.api.connector.sink2.SinkWriter;
import org.apache.flink.api.connector.sink2.WriterInitContext;

/**
 * Hands answers straight to the subscriber's socket, at least once: the quickest way out of Flink.
 * The lines are the program, the subtask, and then answers and watermarks.
 *
 * @param batched whether answers may wait for the watermark that fired them, which comes right
 *     after
 */
public record Answers(int port, String program, boolean batched) implements Sink<String> {
  public static final String PROGRESS = "#";

  static String line(long need, String depots, String row) {
    return need + "\t" + depots + "\t" + row;
  }

  static String streamed(String row) {
    return "\t\t" + row;
  }

  @Override
  public SinkWriter<String> createWriter(WriterInitContext task) throws IOException {
    var socket = new Socket(InetAddress.getLoopbackAddress(), port);
    socket.setTcpNoDelay(true);
    Writer out = new BufferedWriter(new OutputStreamWriter(socket.getOutputStream(), UTF_8));
    out.write(program + "\n" + task.getTaskInfo().getIndexOfThisSubtask() + "\n");
    out.flush();
    return new SinkWriter<>() {
      @Override
      public void write(String answer, Context context) throws IOException {
        out.append(answer).append('\n');
        if (!batched) {
          out.flush();
        }
      }

      @Override
      public void writeWatermark(Watermark watermark) throws IOException {
        out.append(PROGRESS + watermark.getTimestamp() + "\n").flush();
      }

      @Override
      public void flush(boolean endOfInput) throws IOException {
        out.flush();
      }

      @Override
      public void close() throws IOException {
        out.close();
      }
    };
  }
}
