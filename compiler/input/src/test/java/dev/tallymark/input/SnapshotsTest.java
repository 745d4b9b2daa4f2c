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

  @Test
  void twoStrayQuotesSwallowNoRow() throws IOException {
    var names = List.of(CREDIT.getFirst(), new Field("address", Field.Type.SYMBOL, false));
    assertThatThrownBy(() -> rowsIn("customer,address\r\nC1,\"\r\nC2,Leeds\r\nC3,\"\r\n", names))
        .hasMessageContaining("look like rows");
    assertThat(rowsIn("customer,address\nC1,\"Flat A\nHigh Street, Leeds\nEngland\"\n", names))
        .isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"C2,called", "C2;called", "C2\tcalled", "\"\nC3\n\"", "(2 rows)"})
  void aListOfKeysHasOneValueInEachRow(String row) throws IOException {
    assertThatThrownBy(() -> rowsIn("customer\nC1\n" + row + "\n", CREDIT.subList(0, 1)))
        .hasMessageStartingWith("line 3");
    assertThat(rowsIn("customer\nC1\n\"Smith, J\"\n", CREDIT.subList(0, 1))).isEqualTo(2);
  }

  private static int rowsIn(String text) throws IOException {
    return rowsIn(text, CREDIT);
  }

  private static int rowsIn(String text, List<Field> columns) throws IOException {
    RowReader rows =
        RowReader.ofSnapshot(
            new ByteArrayInputStream(text.getBytes(UTF_8)),
            new Fields(columns),
            TimeRule.MILLISECONDS);
    int count = 0;
    while (rows.next() != null) {
      count++;
    }
    return count;
  }
}
