package io.nomadtree.core;

import io.nomadtree.core.codec.TransactionFormat;
import io.nomadtree.protocol.Subscription;
import java.nio.charset.StandardCharsets;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Unicode normalization of the names and paths that callers supply. A new name is in NFC. The
 * protocol and the storage compare bytes, so a stored name in another form is selected by exactly
 * that spelling.
 */
public final class NodeNames {
  private static final int MAX_BYTES_PER_CHAR = 3;
  private static final int MAX_SPELLING_LENGTH = 4 * Limits.MAX_NAME_BYTES;

  private NodeNames() {}

  /** Returns the NFC form of {@code name}, or throws if that is not a valid node name. */
  public static String normalize(String name) {
    String normalized = toNfc(name);
    TransactionFormat.checkNodeName(normalized);
    return normalized;
  }

  /** Returns {@code name} if {@code isStored} accepts it, and otherwise its NFC form. */
  public static String selectSpelling(String name, Predicate<String> isStored) {
    String parsed = parseName(name);
    String normalized = toNfc(parsed);
    return normalized.equals(parsed) || isStored.test(parsed) ? parsed : normalized;
  }

  /** Returns whether the name that a caller supplied selects {@code storedName}. */
  public static boolean selectsName(String suppliedName, String storedName) {
    return suppliedName.equals(storedName) || toNfc(suppliedName).equals(storedName);
  }

  /**
   * Returns the spellings that a view looks up to tell whether {@code name} is taken: {@code name}
   * first, and then its NFC and NFD forms if they differ. An unnamed node has none.
   */
  public static List<String> listConflictingNames(String name) {
    if (isAscii(name)) {
      return name.isEmpty() ? List.of() : List.of(name);
    }
    return Stream.of(name, toNfc(name), Normalizer.normalize(name, Normalizer.Form.NFD))
        .distinct()
        .filter(spelling -> !isTooLong(spelling))
        .collect(Collectors.toList());
  }

  /** Returns false if no other text has the NFC form of {@code name}. */
  public static boolean canHaveOtherSpellings(String name) {
    for (int i = 0; i < name.length(); i++) {
      // These are the NFC forms of U+212A, U+037E and U+1FEF.
      char character = name.charAt(i);
      if (character >= 0x80 || character == 'K' || character == ';' || character == '`') {
        return true;
      }
    }
    return false;
  }

  /** Returns whether {@code prefix} begins some text that has the NFC form of {@code name}. */
  public static boolean isPrefixOfSpelling(String prefix, String name) {
    String decomposed = Normalizer.normalize(name, Normalizer.Form.NFD);
    StringBuilder suffix = new StringBuilder(decomposed);
    for (int codePoint : Normalizer.normalize(prefix, Normalizer.Form.NFD).codePoints().toArray()) {
      int index = suffix.indexOf(new String(Character.toChars(codePoint)));
      if (index < 0) {
        return false;
      }
      suffix.delete(index, index + Character.charCount(codePoint));
    }
    return Normalizer.normalize(prefix + suffix, Normalizer.Form.NFD).equals(decomposed);
  }

  /** Returns the end of a {@code NAME_TAKEN} message about a sibling called {@code takenName}. */
  public static String describeOtherForm(String name, String takenName) {
    return takenName.equals(name)
        ? ""
        : " in another Unicode form; \"nomadtree normalize-names\" converts stored names";
  }

  public static boolean isNormalized(String name) {
    return Normalizer.isNormalized(name, Normalizer.Form.NFC);
  }

  private static boolean isAscii(String name) {
    for (int i = 0; i < name.length(); i++) {
      if (name.charAt(i) >= 0x80) {
        return false;
      }
    }
    return true;
  }

  /** Returns {@code name}, or its NFC form if only that can be stored. Throws if neither can. */
  static String parseName(String name) {
    String spelling = isTooLong(name) ? toNfc(name) : name;
    TransactionFormat.checkNodeName(spelling);
    return spelling;
  }

  private static boolean isTooLong(String name) {
    return name.length() * MAX_BYTES_PER_CHAR > Limits.MAX_NAME_BYTES
        && name.getBytes(StandardCharsets.UTF_8).length > Limits.MAX_NAME_BYTES;
  }

  /**
   * Normalizing can take quadratic time, so a name that is too long in every form is left as is.
   */
  public static String toNfc(String name) {
    return isAscii(name) || name.length() > MAX_SPELLING_LENGTH
        ? name
        : Normalizer.normalize(name, Normalizer.Form.NFC);
  }

  /**
   * Returns the stored paths that {@code path} can select: itself first, and then each that has
   * only new names below some ancestor. A path in NFC has no other spelling.
   */
  public static List<List<String>> listSpellings(String path) {
    List<String> names = TreePaths.parse(path);
    List<List<String>> spellings = new ArrayList<>(List.of(names));
    for (int level = names.size() - 1; level >= 0; level--) {
      String normalized = toNfc(names.get(level));
      if (!normalized.equals(names.get(level)) && !isTooLong(normalized)) {
        List<String> spelling = new ArrayList<>(spellings.get(spellings.size() - 1));
        spelling.set(level, normalized);
        spellings.add(spelling);
      }
    }
    return spellings;
  }

  /** Returns valid {@code subscriptions} with the other spellings of their paths added. */
  public static List<Subscription> addSpellings(List<Subscription> subscriptions) {
    Scope.of(subscriptions);
    Set<Subscription> expanded = new LinkedHashSet<>();
    for (Subscription subscription : subscriptions) {
      for (List<String> path : listSpellings(subscription.getPath())) {
        List<String> exclusions =
            subscription.getExcludedPathsList().stream()
                .flatMap(exclusion -> listSpellings(exclusion).stream())
                .filter(exclusion -> TreePaths.startsWith(exclusion, path))
                .map(TreePaths::format)
                .distinct()
                .collect(Collectors.toList());
        expanded.add(
            subscription.toBuilder()
                .setPath(TreePaths.format(path))
                .clearExcludedPaths()
                .addAllExcludedPaths(exclusions)
                .build());
      }
    }
    return List.copyOf(expanded);
  }
}
