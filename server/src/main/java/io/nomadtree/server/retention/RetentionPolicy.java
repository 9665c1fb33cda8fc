package io.nomadtree.server.retention;

import io.nomadtree.server.shard.Epochs;
import java.time.Duration;

/**
 * How long history is kept.
 *
 * @param period history is kept at least this long
 * @param pinLifetime a device's pin ends if it has not advanced for this long
 * @param resendPeriod a device deletes a commit of this age although no backup holds it. For as
 *     long after a restore, the history since the backup is kept, because it orders the resends
 */
public record RetentionPolicy(Duration period, Duration pinLifetime, Duration resendPeriod) {
  public static final RetentionPolicy DEFAULT =
      new RetentionPolicy(Duration.ofDays(30), Duration.ofDays(90));

  public RetentionPolicy {
    if (!period.isPositive() || pinLifetime.compareTo(period) < 0) {
      throw new IllegalArgumentException(
          "retention period "
              + period
              + " must be positive and at most the pin lifetime "
              + pinLifetime);
    }
  }

  public RetentionPolicy(Duration period, Duration pinLifetime) {
    this(period, pinLifetime, Epochs.RESEND_PERIOD);
  }

  /** Returns how far a new watermark can be behind the present, which is a day by default. */
  public Duration getMaxWatermarkAge() {
    return period.dividedBy(30);
  }
}
