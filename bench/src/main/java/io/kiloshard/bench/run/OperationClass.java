package io.kiloshard.bench.run;

import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The operation classes, with their percentages in the main job. */
public enum OperationClass {
  GET_ORDER(35),
  BUYER_PAGE(30),
  PLACE_ORDER(17),
  UPDATE_STATUS(10),
  MERCHANT_PAGE(6.4),
  TRANSFER(1.6),
  GET_ORDER_BY_ID(0),
  /** A lookup between BEGIN and COMMIT, as ORMs send it. */
  GET_ORDER_IN_TRANSACTION(0),
  /** A merchant page with a predicate that a tenth of the orders pass. */
  FILTERED_MERCHANT_PAGE(0),
  /** The count and sum of a merchant's orders in a time range. */
  MERCHANT_TOTAL(0),
  /** A GROUP BY over a tenth of the orders. The latency objective does not apply to it. */
  REPORT(0),
  /** A transfer between Zipf-distributed accounts. */
  HOT_TRANSFER(0),
  /** An order of buyer 1, which times the writes to one bucket while it moves. */
  PLACE_HOT_ORDER(0),
  NEXT_ID(0),
  NEXT_ID_BATCH(0);

  private final double mainJobPercent;

  OperationClass(double mainJobPercent) {
    this.mainJobPercent = mainJobPercent;
  }

  public static Map<OperationClass, Double> getMainJobMix() {
    return Stream.of(values())
        .collect(Collectors.toMap(value -> value, value -> value.mainJobPercent));
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
