package dev.tallymark.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A file that has all the rows of a reference. */
class SnapshotsTest {
  private static final List<Field> CREDIT =
      List.of(
          new Field("customer", Field.Type.SYMBOL, false),
          new Field("pounds", Field.Type.NUMBER, false));

  @ParameterizedTest
  @ValueSource(strings = {"", "\n", " \r\n\t\r\n", "\uFEFF", "\"\"\n", "sep=;\n"})
  void oneWithNothingInItIsRefused(String text) {
    assertThatThrownBy(() -> rowsIn(text))
        .isInstanceOf(BadInput.class)
        .hasMessageContaining("is empty");
  }

  @Test
  void aHeaderOrAnArraySaysThatThereAreNoRows() throws IOException {
    assertThat(rowsIn("customer,pounds\n")).isZero();
    assertThat(rowsIn("[]")).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"Total,1500", "Grand Total:,1500\n\n", "SUM,1500"})
  void aLastRowOfTotalsIsRefused(String last) {
    assertThatThrownBy(() -> rowsIn("customer,pounds\nC1,1200\nC2,300\n" + last))
        .isInstanceOf(BadInput.class)
        .hasMessageContaining("row of totals");
  }

  @Test
  void aCustomerMayHaveThatNameFurtherUp() throws IOException {
    assertThat(rowsIn("customer,pounds\nTotal,1200\nC2,300\n")).isEqualTo(2);
  }

  private static int rowsIn(String text) throws IOException {
    RowReader rows =
        RowReader.ofSnapshot(
            new ByteArrayInputStream(text.getBytes(UTF_8)),
            new Fields(CREDIT),
            TimeRule.MILLISECONDS);
    int count = 0;
    while (rows.next() != null) {
      count++;
    }
    return count;
  }
}
