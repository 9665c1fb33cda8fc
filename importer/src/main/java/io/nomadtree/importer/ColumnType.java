package io.nomadtree.importer;

import com.fasterxml.jackson.annotation.JsonCreator;
import io.nomadtree.core.Values;
import io.nomadtree.protocol.Value;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalQueries;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Converts the text of a cell to a field value. It never guesses a format. */
final class ColumnType {
  /** A quoted literal of a date pattern, or a run of its letters. */
  private static final Pattern PATTERN_TOKEN = Pattern.compile("'[^']*'|[A-Za-z]+");

  /** Group 1 is a year in a date pattern. A quoted literal matches without it. */
  private static final Pattern YEAR_LETTERS = Pattern.compile("'[^']*'|(y+|u+)");

  /** A field of a date pattern that can follow without a separator, as in {@code HH[:]mm}. */
  private static final Pattern ADJACENT_FIELD = Pattern.compile("(\\[[^\\[\\]]*\\])*\\[?[A-Za-z]");

  /** A field of a date pattern that can precede without a separator, as in {@code MM[-]dd}. */
  private static final Pattern PRECEDING_FIELD =
      Pattern.compile("[A-Za-z](\\[[^\\[\\]]*\\]|[\\[\\]])*$");

  private static final Pattern UNAMBIGUOUS_ZONE =
      Pattern.compile("(?<![A-Z])(UTC|GMT|Z)([+-]\\d\\d:\\d\\d)?(?![A-Z])");

  private static final Pattern FIRST_YEAR = Pattern.compile("(.*) from ([0-9]{4})");

  /** ISO 8601, and then the other notations in which day and month cannot be confused. */
  private static final List<DateTimeFormatter> DEFAULT_TIME_FORMATS =
      Stream.of(
              DateTimeFormatter.ISO_LOCAL_DATE,
              DateTimeFormatter.ofPattern(
                  "[uuuu/M/d][uuuu.M.d][d-MMM-uuuu][d MMMM uuuu][d MMM uuuu][MMMM d, uuuu][MMM d, uuuu]"))
          .map(ColumnType::addOptionalTime)
          .toList();

  private final String specification;
  private final @Nullable NumberParser numberParser;
  private final Function<String, @Nullable Value> parser;

  /** Parses a type such as {@code decimal} or {@code date:dd/MM/yyyy}. */
  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  ColumnType(String specification) {
    this.specification = specification;
    numberParser = NumberParser.create(specification);
    parser =
        switch (specification) {
          case "text", "ignore" -> Values::ofText;
          case "boolean" -> ColumnType::parseBoolean;
          default -> numberParser != null ? numberParser::parse : createTimeParser(specification);
        };
  }

  boolean isNumber() {
    return numberParser != null;
  }

  /** Returns the cell that stands for a JSON {@code number}, whose notation is fixed. */
  String formatNumber(BigDecimal number) {
    String text = Values.formatDecimal(number);
    return numberParser == null ? text : numberParser.convertSeparators(text);
  }

  boolean isIgnored() {
    return specification.equals("ignore");
  }

  boolean isText() {
    return specification.equals("text");
  }

  boolean acceptsCell(String text) {
    return parser.apply(Cells.stripWhitespace(text)) != null;
  }

  /** Returns the value of a cell that is not null, or throws {@link BadRowException}. */
  Value parse(String column, String text) {
    Value value = parser.apply(isText() ? text : Cells.stripWhitespace(text));
    if (value == null) {
      throw new BadRowException(
          "column %s: %s is not a valid %s; correct it, or the column's type or \"nullValues\"%s"
              .formatted(
                  column,
                  BadRowException.quote(text),
                  specification,
                  describeAlternatives(Cells.stripWhitespace(text))));
    }
    return value;
  }

  private String describeAlternatives(String cell) {
    if (numberParser != null) {
      return numberParser.describeAlternatives(cell);
    }
    if (hasZoneName(specification)) {
      return "; a zone abbreviation other than UTC and GMT is ambiguous, so write an offset or a region";
    }
    return specification.equals("date") || specification.equals("dateTime")
        ? "; other notations need a pattern, as in \"" + specification + ":dd/MM/yyyy\""
        : "";
  }

  private static @Nullable Value parseBoolean(String text) {
    return switch (text.toLowerCase(Locale.ROOT)) {
      case "true", "t", "yes", "y", "1" -> Values.ofBoolean(true);
      case "false", "f", "no", "n", "0" -> Values.ofBoolean(false);
      default -> null;
    };
  }

  private static Function<String, @Nullable Value> createTimeParser(String specification) {
    String[] parts = specification.split(":", 2);
    boolean isDate = parts[0].equals("date");
    if (!isDate && !parts[0].equals("dateTime")) {
      throw new IllegalArgumentException(
          "column type \"%s\" is not text, decimal, integer, boolean, date, dateTime or ignore"
              .formatted(specification));
    }
    List<DateTimeFormatter> formats =
        parts.length == 1 ? DEFAULT_TIME_FORMATS : List.of(createTimeFormat(parts[1]));
    boolean hasZoneName = hasZoneName(specification);
    return text -> {
      for (DateTimeFormatter format : formats) {
        try {
          TemporalAccessor parsed = format.parse(text);
          ZoneId offset = parsed.query(TemporalQueries.offset());
          if (offset != null || isDate) {
            return convertTime(parsed, offset, isDate);
          }
          return convertTime(
              parsed,
              hasZoneName
                  ? parseZoneName(text, ZoneId.from(parsed))
                  : parsed.query(TemporalQueries.zoneId()),
              isDate);
        } catch (DateTimeException _) {
          // The next format can match.
        }
      }
      return null;
    };
  }

  private static boolean hasZoneName(String specification) {
    return PATTERN_TOKEN
        .matcher(specification)
        .results()
        .anyMatch(token -> token.group().matches("[^']*[zv].*"));
  }

  /**
   * The JDK reads an abbreviation such as IST or EST as some region, and ignores whether it names
   * summer time.
   */
  private static ZoneId parseZoneName(String cell, ZoneId parsedZone) {
    String upperCaseCell = cell.toUpperCase(Locale.ROOT);
    String region = parsedZone.getId().toUpperCase(Locale.ROOT);
    if (region.contains("/") && upperCaseCell.contains(region)) {
      return parsedZone;
    }
    Matcher zone = UNAMBIGUOUS_ZONE.matcher(upperCaseCell);
    if (!zone.find()) {
      throw new DateTimeException("the zone name is ambiguous");
    }
    return ZoneId.of(zone.group());
  }

  private static DateTimeFormatter addOptionalTime(DateTimeFormatter dateFormat) {
    return new DateTimeFormatterBuilder()
        .parseCaseInsensitive()
        .append(dateFormat)
        .optionalStart()
        .appendPattern("['T'][' ']")
        .append(DateTimeFormatter.ISO_LOCAL_TIME)
        .appendPattern("[XXX][X]")
        .toFormatter(Locale.ENGLISH)
        .withResolverStyle(ResolverStyle.STRICT);
  }

  /** A year has four digits, or two if {@code specification} ends in " from YEAR". */
  private static DateTimeFormatter createTimeFormat(String specification) {
    Matcher firstYear = FIRST_YEAR.matcher(specification);
    boolean hasFirstYear = firstYear.matches();
    String pattern = allowUnpaddedFields(hasFirstYear ? firstYear.group(1) : specification);
    DateTimeFormatterBuilder builder = new DateTimeFormatterBuilder().parseCaseInsensitive();
    int end = 0;
    for (MatchResult year :
        YEAR_LETTERS.matcher(pattern).results().filter(match -> match.group(1) != null).toList()) {
      builder.appendPattern(pattern.substring(end, year.start()));
      end = year.end();
      if (year.group().length() != 2) {
        builder.appendValue(ChronoField.YEAR, 4);
      } else if (hasFirstYear) {
        builder.appendValueReduced(ChronoField.YEAR, 2, 2, Integer.parseInt(firstYear.group(2)));
      } else {
        throw new IllegalArgumentException(
            "pattern \"%s\" has a two-digit year, whose century is ambiguous; add the first possible year, as in \"%s from 1950\""
                .formatted(specification, specification));
      }
    }
    return builder
        .appendPattern(pattern.substring(end))
        .toFormatter(Locale.ENGLISH)
        .withResolverStyle(ResolverStyle.STRICT);
  }

  /** A day, month or hour between separators needs no leading zero. */
  private static String allowUnpaddedFields(String pattern) {
    return PATTERN_TOKEN
        .matcher(pattern)
        .replaceAll(
            token ->
                token.group().matches("dd|MM|HH|hh")
                        && !ADJACENT_FIELD.matcher(pattern.substring(token.end())).lookingAt()
                        && !canFollowField(pattern.substring(0, token.start()), token.group())
                    ? token.group().substring(1)
                    : Matcher.quoteReplacement(token.group()));
  }

  /**
   * Returns whether {@code field} can follow one of {@code prefix} without a separator. Adjacent
   * sections that both have {@code field}, as in {@code [dd/MM][dd.MM]}, are alternatives.
   */
  private static boolean canFollowField(String prefix, String field) {
    return PRECEDING_FIELD.matcher(prefix).find()
        && !prefix.matches(".*\\[[^\\[\\]]*" + field + "[^\\[\\]]*\\]\\[");
  }

  /** Returns ISO 8601 text, or null if that would lose a part of {@code parsed}. */
  private static @Nullable Value convertTime(
      TemporalAccessor parsed, @Nullable ZoneId zone, boolean isDate) {
    LocalDate date = LocalDate.from(parsed);
    boolean hasTime =
        parsed.isSupported(ChronoField.HOUR_OF_DAY) || parsed.isSupported(ChronoField.HOUR_OF_AMPM);
    LocalTime time = hasTime ? LocalTime.from(parsed) : LocalTime.MIDNIGHT;
    if (isDate) {
      return time.equals(LocalTime.MIDNIGHT) ? Values.ofText(date.toString()) : null;
    }
    LocalDateTime dateTime = date.atTime(time);
    if (zone == null) {
      return Values.ofText(DateTimeFormatter.ISO_LOCAL_DATE_TIME.format(dateTime));
    }
    // A region has two offsets in the hour that autumn repeats, and none in the one that spring
    // skips.
    List<ZoneOffset> offsets = zone.getRules().getValidOffsets(dateTime);
    return offsets.size() == 1
        ? Values.ofText(
            DateTimeFormatter.ISO_OFFSET_DATE_TIME.format(dateTime.atOffset(offsets.getFirst())))
        : null;
  }
}
