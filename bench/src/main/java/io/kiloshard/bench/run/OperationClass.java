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
  GET_ORDER_BY_ID(0);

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
