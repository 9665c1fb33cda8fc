package io.nomadtree.importer;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** How many nodes an update may delete for one file: a count, or a percentage of its nodes. */
public record DeletionLimit(long amount, boolean isPercentage) {
  public static final DeletionLimit DEFAULT = new DeletionLimit(10, true);

  private static final Pattern FORMAT = Pattern.compile("(100|[0-9]{1,2})%|[0-9]{1,18}");

  /** Parses the value of {@code --max-deletes}. */
  public static DeletionLimit parse(String text) {
    Matcher match = FORMAT.matcher(text);
    if (!match.matches()) {
      throw new IllegalArgumentException(
          "--max-deletes "
              + text
              + " is neither a count such as 500 nor a whole percentage up to 100%");
    }
    boolean isPercentage = match.group(1) != null;
    return new DeletionLimit(Long.parseLong(isPercentage ? match.group(1) : text), isPercentage);
  }

  boolean allowsDeletion(long deletedCount, long nodeCount) {
    return isPercentage ? deletedCount * 100 <= amount * nodeCount : deletedCount <= amount;
  }

  @Override
  public String toString() {
    return amount + (isPercentage ? "%" : "");
  }
}
