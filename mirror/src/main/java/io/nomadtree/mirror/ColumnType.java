package io.nomadtree.mirror;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.BooleanNode;
import com.fasterxml.jackson.databind.node.DecimalNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.Locale;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The SQL type of a column. A <em>cell</em> is a value in PostgreSQL's text format. */
enum ColumnType {
  TEXT,
  NUMERIC,
  BIGINT,
  BOOLEAN,
  DATE,
  TIMESTAMPTZ;

  private static final Pattern DECIMAL = Pattern.compile("-?[0-9]{1,100}(\\.[0-9]{1,100})?");
  private static final int MAX_YEAR = 9999;

  String getSqlName() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Returns null if {@code value}, which is not JSON's null, has no counterpart of this type. */
  @Nullable String convertValue(JsonNode value) {
    if (value.isObject()) {
      return this == TEXT ? value.get("ref").textValue() : null;
    }
    String text = value.isBigDecimal() ? value.decimalValue().toPlainString() : value.asText();
    try {
      return switch (this) {
        case TEXT -> text.replace('\0', '\ufffd');
        case NUMERIC -> value.isNumber() || DECIMAL.matcher(text).matches() ? text : null;
        case BIGINT ->
            value.isNumber() || DECIMAL.matcher(text).matches()
                ? Long.toString(new BigDecimal(text).longValueExact())
                : null;
        case BOOLEAN -> text.equals("true") || text.equals("false") ? text : null;
        case DATE -> {
          LocalDate date = LocalDate.parse(text);
          // The parser also takes a year with a sign and leading zeros.
          yield isSupportedYear(date.getYear()) && date.toString().equals(text) ? text : null;
        }
        case TIMESTAMPTZ -> {
          OffsetDateTime time = OffsetDateTime.parse(text).withOffsetSameInstant(ZoneOffset.UTC);
          yield isSupportedYear(time.getYear()) ? time.toInstant().toString() : null;
        }
      };
    } catch (ArithmeticException | DateTimeException _) {
      return null;
    }
  }

  /** Returns whether {@link #restoreValue} of {@code cell} can stand for {@code value}. */
  boolean isLossless(JsonNode value, String cell) {
    return switch (this) {
      // No add, max or min commits on a reference.
      case TEXT -> value.isObject() || cell.equals(value.textValue());
      case NUMERIC, BIGINT -> value.isNumber();
      case BOOLEAN -> value.isBoolean();
      case DATE -> true;
      case TIMESTAMPTZ -> false;
    };
  }

  JsonNode restoreValue(String cell) {
    return switch (this) {
      case NUMERIC, BIGINT -> DecimalNode.valueOf(new BigDecimal(cell));
      case BOOLEAN -> BooleanNode.valueOf(cell.equals("true"));
      case TEXT, DATE, TIMESTAMPTZ -> TextNode.valueOf(cell);
    };
  }

  private static boolean isSupportedYear(int year) {
    return year >= 1 && year <= MAX_YEAR;
  }
}
