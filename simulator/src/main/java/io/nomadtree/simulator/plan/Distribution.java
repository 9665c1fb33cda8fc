package io.nomadtree.simulator.plan;

import java.util.Arrays;
import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** An immutable distribution over the indexes of a list of weights. */
public final class Distribution {
  private final double[] cumulativeWeights;

  private Distribution(double[] weights) {
    Arrays.setAll(weights, i -> weights[i] + (i == 0 ? 0 : weights[i - 1]));
    cumulativeWeights = weights;
  }

  public static <T> Distribution ofWeights(List<T> items, ToDoubleFunction<T> getWeight) {
    return new Distribution(items.stream().mapToDouble(getWeight).toArray());
  }

  /** Returns the distribution in which index {@code i} has the weight {@code (i + 1)^-exponent}. */
  public static Distribution ofZipf(int count, double exponent) {
    return new Distribution(
        IntStream.rangeClosed(1, count).mapToDouble(rank -> Math.pow(rank, -exponent)).toArray());
  }

  /** Rounds {@code mean} up or down at random, so that the result has that mean. */
  public static int roundRandomly(double mean, RandomGenerator random) {
    return (int) (mean + random.nextDouble());
  }

  /** Returns a log-normal value whose mean is 1. If {@code sigma} is 0, it draws no number. */
  public static double sampleLogNormal(double sigma, RandomGenerator random) {
    return sigma == 0 ? 1 : Math.exp(random.nextGaussian(-sigma * sigma / 2, sigma));
  }

  /** Returns {@code count} different indexes below {@code bound}, in random order. */
  public static int[] sampleDistinct(int count, int bound, RandomGenerator random) {
    return bound == 0
        ? new int[0]
        : random.ints(0, bound).distinct().limit(Math.min(count, bound)).toArray();
  }

  public double getProbabilityBelow(int index) {
    return index == 0 ? 0 : cumulativeWeights[index - 1] / getTotalWeight();
  }

  public int sampleIndex(RandomGenerator random) {
    double weight = random.nextDouble(getTotalWeight());
    int position = Arrays.binarySearch(cumulativeWeights, Math.nextUp(weight));
    return position >= 0 ? position : -position - 1;
  }

  private double getTotalWeight() {
    return cumulativeWeights[cumulativeWeights.length - 1];
  }
}
