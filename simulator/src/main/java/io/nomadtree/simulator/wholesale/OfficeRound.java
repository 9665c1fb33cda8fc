package io.nomadtree.simulator.wholesale;

import io.nomadtree.simulator.plan.Distribution;
import io.nomadtree.simulator.plan.RandomStream;
import io.nomadtree.simulator.plan.StormPlan;
import io.nomadtree.simulator.workload.BackOfficeSettings.Activity;
import io.nomadtree.simulator.workload.Workload;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Slice {@code index} of {@code count} equal slices of a period's activity. Every process derives
 * the same work from it.
 */
public record OfficeRound(String period, Activity activity, int index, int count) {
  private static final int SECONDS_PER_STORM_ROUND = 10;
  private static final int MIN_STORM_ROUND_COUNT = 4;

  /** Returns one round for each step of the history, and then that of the first night. */
  public static List<OfficeRound> listHistoryRounds(Workload workload) {
    int stepCount = workload.backOffice().historyStepCount();
    List<OfficeRound> rounds = new ArrayList<>();
    for (int step = 0; step < stepCount; step++) {
      rounds.add(new OfficeRound("history", workload.backOffice().history(), step, stepCount));
    }
    rounds.add(new OfficeRound("overnight", workload.backOffice().overnight(), 0, 1));
    return rounds;
  }

  /** Returns the rounds of the storm, each of which is due at its {@link #computeStartShare}. */
  public static List<OfficeRound> listStormRounds(StormPlan storm) {
    Workload workload = storm.workload();
    int count =
        Math.max(MIN_STORM_ROUND_COUNT, workload.storm().seconds() / SECONDS_PER_STORM_ROUND);
    List<OfficeRound> rounds = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      rounds.add(
          new OfficeRound(storm.qualifyName("storm"), workload.backOffice().storm(), index, count));
    }
    if (storm.isLast() && !workload.backOffice().midStorm().equals(Activity.NONE)) {
      rounds.add(count / 2, new OfficeRound("midStorm", workload.backOffice().midStorm(), 0, 1));
    }
    return rounds;
  }

  /** Returns the share of the storm that has passed when the round is due. */
  public double computeStartShare() {
    return period.equals("midStorm") ? 0.5 : (double) index / count;
  }

  List<Integer> listRepricedProducts(Workload workload) {
    return sampleSlice(
        activity.repricedShare(), workload.tree().productCount(), createRandom(workload, "prices"));
  }

  List<Integer> listSoldOutProducts(Workload workload) {
    return sampleSlice(
        activity.soldOutShare(),
        workload.tree().stockedProductCount(),
        createRandom(workload, "stock"));
  }

  List<AccountTask> listTasks(Workload workload) {
    return selectSlice(
        AccountTask.planTasks(workload, activity, createRandom(workload, "accounts")));
  }

  private SplittableRandom createRandom(Workload workload, String subject) {
    return RandomStream.BACK_OFFICE.createRandom(workload.seed(), (period + subject).hashCode());
  }

  private List<Integer> sampleSlice(double share, int bound, SplittableRandom random) {
    int[] sample = Distribution.sampleDistinct((int) Math.round(share * bound), bound, random);
    return selectSlice(Arrays.stream(sample).boxed().toList());
  }

  private <T> List<T> selectSlice(List<T> items) {
    return IntStream.iterate(index, i -> i < items.size(), i -> i + count)
        .mapToObj(items::get)
        .toList();
  }
}
