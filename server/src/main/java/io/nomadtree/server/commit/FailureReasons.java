package io.nomadtree.server.commit;

import io.nomadtree.core.Claims;
import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ErrorCode;
import io.nomadtree.protocol.GuardFailure;
import io.nomadtree.protocol.Verdict;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The values of {@code FindTransactionsRequest.reason}. */
public final class FailureReasons {
  private static final String DEPENDS_ON = "DEPENDS_ON";

  private static final Set<String> NAMES =
      Stream.concat(
              Stream.of(DEPENDS_ON),
              Stream.of(GuardFailure.getDescriptor(), ErrorCode.getDescriptor())
                  .flatMap(type -> type.getValues().stream())
                  .filter(value -> value.getNumber() != 0)
                  .map(value -> value.getName()))
          .collect(Collectors.toUnmodifiableSet());

  private FailureReasons() {}

  /** Returns {@code reason} in upper case, or throws {@code MALFORMED}. It can be empty. */
  public static String parseReason(String reason) {
    String name = reason.strip().toUpperCase(Locale.ROOT).replace('-', '_');
    if (!name.isEmpty() && !NAMES.contains(name)) {
      throw new NomadtreeException(
          ErrorCode.MALFORMED,
          "reason \"%s\" is neither an error code such as BASE_LOST, nor a guard failure such as VALUE_CHANGED, nor %s"
              .formatted(reason, DEPENDS_ON));
    }
    return name;
  }

  /** {@code reason} is a result of {@link #parseReason}. An empty one matches any verdict. */
  static boolean matchesReason(Verdict verdict, String reason) {
    return reason.isEmpty()
        || reason.equals(verdict.getError().getCode().name())
        || reason.equals(verdict.getGuardFailure().name())
        // Work that had waited before a further restore has the error FAILED_BEFORE_RESTORE.
        || (reason.equals(ErrorCode.BASE_LOST.name()) && Claims.isWaiting(verdict))
        || (reason.equals(DEPENDS_ON) && verdict.hasDependsOn());
  }
}
