# W37 and W36 again: more spellings, and tables of one column

**Found by** an independent, model-written attempt to break the fixes of [W36](w36-two-stray-quotes-swallowed-scans.md) and [W37](w37-files-were-misread-in-silence.md).

| how it showed | cause | fix |
| --- | --- | --- |
| `9.400.110.001`, `9.4E+9`, `9400115.0` and four more became parcels of their own, and raised false alerts | The pattern knew English separators and long barcodes only | It has every usual separator, any exponent, and every guard |
| A table of one column kept `R0,` and `R1,new since May` as symbols | One name shows no delimiter, so a tab was assumed | Such a table is CSV, and the usual checks of width apply. `;` and `|` are refused in it |
| A comma beside a tab passed under a header, or after the first row | Only a first row with no header was checked | Every row is |
| `null`, `{}` or a proxy's error page became a table's only row, and `sep=,` emptied one | Only a body of white space counted as a failed export | These are refused, as is any text with neither header nor value |
| `Depots` and `Depot-Code` became rows | Words ended only at spaces and `_` | They end at anything but a letter, and may be plural |
| A list in a last, quoted column was refused as stray quotes | Its first line is always as wide as the header | A line must also have a cell that could be a time, as every fact does |

**Weighed and left out.** Demanding a header or `header=absent` over HTTP would end all guessing at first lines, but would break every script that sends Soufflé's form.

**What remains.** In that form, a line of plain words such as `Bad Gateway` is a row, and a comma inside a value is part of it. `2.0`, `8471.00`, `612 345 678` and IP addresses are ordinary symbols, so a barcode that was respelled into one of those passes.

**Tests.** 22 new cases of `FactsTest` and `TablesTest` failed before the fix.
