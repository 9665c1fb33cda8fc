package io.nomadtree.server.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.nomadtree.core.Values;
import io.nomadtree.core.rules.CounterConstraint;
import io.nomadtree.protocol.Add;
import io.nomadtree.protocol.SetField;
import io.nomadtree.protocol.Value;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EscrowTest {
  private static final Random RANDOM = new Random(1);

  private static Add createAdd(int delta, String min, boolean hasFallback) {
    Add.Builder add = Add.newBuilder().setDelta(Integer.toString(delta)).setMin(min);
    return (hasFallback ? add.addOtherwise(SetField.getDefaultInstance()) : add).build();
  }

  private static Escrow toEscrow(Add add) {
    return toEscrow(add, CounterConstraint.NONE);
  }

  private static Escrow toEscrow(Add add, CounterConstraint constraint) {
    Value min = add.getMin().isEmpty() ? null : Values.ofDecimal(new BigDecimal(add.getMin()));
    Value max = add.getMax().isEmpty() ? null : Values.ofDecimal(new BigDecimal(add.getMax()));
    return Escrow.of(
        Values.ofDecimal(new BigDecimal(add.getDelta())),
        min,
        max,
        add.getOtherwiseCount() > 0,
        constraint);
  }

  private static boolean canShare(int value, List<Add> adds) {
    return Escrow.canShare(
        adds.stream().map(EscrowTest::toEscrow).toList(),
        () -> Values.ofDecimal(BigDecimal.valueOf(value)));
  }

  @Test
  void sharesWhileTheStockCoversAllHolders() {
    List<Add> orders = List.of(createAdd(-5, "0", false), createAdd(-5, "0", false));
    assertThat(canShare(10, orders)).isTrue();
    assertThat(canShare(9, orders)).isFalse();
  }

  @Test
  void countsUnboundedAdditionsAgainstABound() {
    assertThat(canShare(10, List.of(createAdd(-5, "0", false), createAdd(-6, "", false))))
        .isFalse();
  }

  @Test
  void sharesASoldOutProductUnlessARestockIsPrepared() {
    Add order = createAdd(-1, "0", true);
    assertThat(canShare(0, List.of(order, order))).isTrue();
    assertThat(canShare(0, List.of(order, createAdd(100, "", false)))).isFalse();
  }

  @Test
  void sharesASoldOutProductBetweenOrdersThatAreRefused() {
    Add order = createAdd(-2, "0", false);

    assertThat(canShare(1, List.of(order, order))).isTrue();
    assertThat(canShare(2, List.of(order, order))).isFalse();
  }

  @Test
  void doesNotShareTheLastUnitsWithOrdersThatCannotGetThem() {
    Escrow mixed = toEscrow(createAdd(-2, "0", false)).add(toEscrow(createAdd(-5, "0", false)));
    Escrow tooLarge = toEscrow(createAdd(-4, "0", false));
    Value stock = Values.ofDecimal(BigDecimal.valueOf(3));

    assertThat(Escrow.canShare(List.of(mixed, tooLarge), () -> stock)).isFalse();
    assertThat(Escrow.canShare(List.of(mixed, mixed), () -> stock)).isFalse();
  }

  @Test
  void sharesTheLastUnitsWithOrdersThatCanOnlyFallBack() {
    Escrow mixed = toEscrow(createAdd(-2, "0", true)).add(toEscrow(createAdd(-5, "0", true)));
    Escrow tooLarge = toEscrow(createAdd(-4, "0", true));
    Value stock = Values.ofDecimal(BigDecimal.valueOf(3));

    assertThat(Escrow.canShare(List.of(mixed, tooLarge, tooLarge), () -> stock)).isTrue();
    assertThat(Escrow.canShare(List.of(mixed, mixed, tooLarge), () -> stock)).isFalse();
    assertThat(canShare(3, List.of(createAdd(-4, "0", true), createAdd(1, "", false)))).isFalse();
  }

  @ParameterizedTest
  @CsvSource({
    "100,-1,0,true",
    "0,-1,0,true",
    "5000,-1,0,true",
    "50,50,'',true",
    "50,51,'',false",
    "50,1.00,'',true",
    "50,0.5,'',false"
  })
  void orderSharesUnlessTheOtherHolderCanBreakItsRule(
      BigDecimal stock, String otherDelta, String otherMin, boolean expected) {
    Escrow order =
        toEscrow(
            createAdd(-1, "0", true), new CounterConstraint(null, BigDecimal.valueOf(100), true));
    Escrow other = toEscrow(Add.newBuilder().setDelta(otherDelta).setMin(otherMin).build());

    assertThat(Escrow.canShare(List.of(order, other), () -> Values.ofDecimal(stock)))
        .isEqualTo(expected);
  }

  @Test
  void sharesOnlyIfNoOrderChangesAnOutcome() {
    int sharedCount = 0;
    for (int round = 0; round < 20_000; round++) {
      int value = RANDOM.nextInt(12);
      List<Add> adds =
          Stream.generate(
                  () ->
                      createAdd(
                          RANDOM.nextInt(-6, 4),
                          RANDOM.nextBoolean() ? "0" : "",
                          RANDOM.nextBoolean()))
              .limit(3)
              .toList();
      if (canShare(value, adds)) {
        sharedCount++;
        assertSameOutcomes(value, value, adds);
      }
    }
    assertThat(sharedCount).isGreaterThan(1000);
  }

  @Test
  void sharesAnAccountAtItsCreditLimitUnlessAPaymentIsPrepared() {
    Add order = createAdd(10, "", true).toBuilder().setMax("100").build();
    Add payment = createAdd(-10, "", false);
    Value balance = Values.ofDecimal(BigDecimal.valueOf(100));

    assertThat(canShare(100, List.of(order, order))).isTrue();
    assertThat(canShare(100, List.of(order, payment))).isFalse();
    assertThat(toEscrow(order).fallsBackAfter(List.of(toEscrow(order)), balance)).isTrue();
    assertThat(toEscrow(order).fallsBackAfter(List.of(toEscrow(payment)), balance)).isFalse();
  }

  @Test
  void failsAboveAValueOnlyIfEachGuardDoes() {
    Escrow small = toEscrow(createAdd(2, "", true).toBuilder().setMax("100").build());
    Escrow large = toEscrow(createAdd(5, "", true).toBuilder().setMax("100").build());
    List<Escrow> holders = List.of(small.add(large), large.add(small));

    assertThat(Escrow.canShare(holders, () -> Values.ofDecimal(BigDecimal.valueOf(99)))).isTrue();
    assertThat(Escrow.canShare(holders, () -> Values.ofDecimal(BigDecimal.valueOf(98)))).isFalse();
  }

  @Test
  void treatsBothBoundsAlike() {
    Random random = new Random(2);
    int sharedCount = 0;
    for (int round = 0; round < 20_000; round++) {
      int value = random.nextInt(-2, 14);
      List<Add> adds = Stream.generate(() -> createRandomAdd(random)).limit(3).toList();
      boolean isShared = canShare(value, adds);

      assertThat(canShare(-value, adds.stream().map(EscrowTest::negateAdd).toList()))
          .isEqualTo(isShared);
      if (isShared) {
        sharedCount++;
        assertSameOutcomes(value, value, adds);
      }
    }
    assertThat(sharedCount).isGreaterThan(1000);
  }

  private static Add createRandomAdd(Random random) {
    return createAdd(random.nextInt(-6, 7), random.nextBoolean() ? "0" : "", random.nextBoolean())
        .toBuilder()
        .setMax(random.nextBoolean() ? "11" : "")
        .build();
  }

  private static Add negateAdd(Add add) {
    return add.toBuilder()
        .setDelta(negateDecimal(add.getDelta()))
        .setMin(negateDecimal(add.getMax()))
        .setMax(negateDecimal(add.getMin()))
        .build();
  }

  private static String negateDecimal(String decimal) {
    return decimal.isEmpty() ? "" : new BigDecimal(decimal).negate().toPlainString();
  }

  /** Tries every order of {@code remaining} from {@code value}. */
  private static void assertSameOutcomes(int initialValue, int value, List<Add> remaining) {
    for (Add add : remaining) {
      assertThat(holds(add, value)).isEqualTo(holds(add, initialValue));
      List<Add> rest = new ArrayList<>(remaining);
      rest.remove(add);
      assertSameOutcomes(
          initialValue, holds(add, value) ? value + Integer.parseInt(add.getDelta()) : value, rest);
    }
  }

  private static boolean holds(Add add, int value) {
    int result = value + Integer.parseInt(add.getDelta());
    return (add.getMin().isEmpty() || result >= Integer.parseInt(add.getMin()))
        && (add.getMax().isEmpty() || result <= Integer.parseInt(add.getMax()));
  }
}
