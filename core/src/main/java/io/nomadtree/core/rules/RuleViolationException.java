package io.nomadtree.core.rules;

import io.nomadtree.core.NomadtreeException;
import io.nomadtree.protocol.ErrorCode;

/** An operation breaks a rule. The message names the rule and the commit that set it. */
public final class RuleViolationException extends NomadtreeException {
  private static final long serialVersionUID = 1L;

  RuleViolationException(String message) {
    super(ErrorCode.RULE_VIOLATED, message);
  }
}
