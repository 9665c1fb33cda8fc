package io.nomadtree.importer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nomadtree.protocol.Value;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ColumnTypeTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          decimal                   | +.50                    | 0.50
          decimal                   | 1.5E-3                  | 0.0015
          decimal:,                 | -1,50                   | -1.50
          decimal                   | 1,219.25                | 1219.25
          decimal                   | 12,34,567               | 1234567
          decimal                   | \u22121\u2019219.5      | -1219.5
          decimal                   | (1,219.25)              | -1219.25
          decimal:,                 | 3,75-                   | -3.75
          date                      | 1996/7/4                | 1996-07-04
          date                      | 4 Jul 1996              | 1996-07-04
          dateTime                  | July 4, 1996 08:26      | 1996-07-04T08:26:00
          decimal grouped           | 1,234                   | 1234
          decimal:,                 | 1.219,25                | 1219.25
          decimal:,                 | 1\u202f219              | 1219
          decimal:, grouped         | 1.234                   | 1234
          integer                   | 1,700,000               | 1700000
          integer:, grouped         | 1.000                   | 1000
          date:dd/MM/yy from 1950   | 02/01/96                | 1996-01-02
          date:yyMMdd from 1950     | 000229                  | 2000-02-29
          date:yyyyMMdd             | 19960102                | 1996-01-02
          date:dd[/]MM[/]yyyy       | 03072025                | 2025-07-03
          date:[dd/MM/yyyy][yyyy-MM-dd] | 3/7/2025            | 2025-07-03
          date:[dd/MM/yyyy][dd.MM.yyyy] | 3.7.2025            | 2025-07-03
          dateTime:yyyy-MM-dd[ HH[:]mm] | 2025-7-3 0830       | 2025-07-03T08:30:00
          dateTime:yyyyMMdd HHmm z  | 20260701 1200 US/Eastern | 2026-07-01T12:00:00-04:00
          dateTime:yyyyMMdd HHmm z  | 20260701 1200 Etc/GMT+5 | 2026-07-01T12:00:00-05:00
          dateTime:yyyyMMdd HHmm z  | 20260701 1200 etc/gmt+5 | 2026-07-01T12:00:00-05:00
          dateTime:yyyyMMdd HHmm z  | 20260701 1200 utc       | 2026-07-01T12:00:00Z
          date:dd/MM/yyyy           | 3/7/2025                | 2025-07-03
          dateTime:yyyyMMdd HHmm z  | 20260701 1200 GMT       | 2026-07-01T12:00:00Z
          dateTime:yyyyMMdd HHmm z  | 20260701 1200 Asia/Tokyo | 2026-07-01T12:00:00+09:00
          dateTime:yyyyMMdd HHmmX VV | 20261025 0230+01 Europe/Paris | 2026-10-25T02:30:00+01:00
          integer                   | 17850.0                 | 17850
          integer                   | 1e+05                   | 100000
          integer:,                 | -1,2e+07                | -12000000
          integer                   | 9.9e+10                 | 99000000000
          date                      | 1996-07-04 00:00:00.000 | 1996-07-04
          date:d MMM yyyy           | 4 JUL 1996              | 1996-07-04
          dateTime                  | 2010-12-01 08:26        | 2010-12-01T08:26:00
          dateTime                  | 2010-12-01T08:26:00.5Z  | 2010-12-01T08:26:00.5Z
          dateTime                  | 2010-12-01 08:26:00+02  | 2010-12-01T08:26:00+02:00
          dateTime:M/d/yyyy h:mm a  | 12/1/2010 8:26 PM       | 2010-12-01T20:26:00
          """)
  void convertsCell(String type, String cell, String expected) {
    Value value = new ColumnType(type).parse("column", cell);

    assertThat(value.hasDecimal() ? value.getDecimal() : value.getText()).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          decimal                  | 1,234
          decimal                  | NaN
          decimal                  | (-1)
          date                     | 4 Jul 96
          decimal grouped          | 0,125
          decimal grouped          | 1,23
          decimal                  | 1.219,25
          date:d/M/y               | 2/1/96
          decimal:,                | 1.234
          integer                  | 1.5
          integer                  | 1.000
          integer                  | 1E+12
          integer                  | 1E+11
          integer                  | -1.23457E+11
          integer:,                | 1,23457E+12
          date:yyyyMMdd            | 2025111
          date:yyyy[-]MM[-]dd      | 2024112
          date:[yyyy][MM][dd]      | 2024112
          date:yyyy[[-]MM[[-]dd]]  | 2024112
          dateTime:yyyyMMdd HHmm z | 20260701 1200 BST
          dateTime:yyyyMMdd HHmm z | 20260115 1200 IST
          dateTime:yyyyMMdd HHmm VV | 20261025 0230 Europe/Paris
          boolean                  | 2
          date                     | 01/02/2024
          date                     | 2023-02-30
          date                     | 2024-01-02 08:00
          dateTime:M/d/yyyy h:mm   | 12/1/2010 8:26
          """)
  void rejectsAmbiguousOrLossyCell(String type, String cell) {
    assertThatThrownBy(() -> new ColumnType(type).parse("column", cell))
        .isInstanceOf(BadRowException.class)
        .hasMessageContaining(cell);
  }
}
