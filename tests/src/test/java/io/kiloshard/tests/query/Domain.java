package io.kiloshard.tests.query;

import java.util.List;
import java.util.Random;

/** A small set of values, so that generated predicates and joins often match. */
enum Domain {
  BUYER("bigint"),
  ORDER("bigint"),
  MERCHANT("integer"),
  PRODUCT("smallint"),
  QUANTITY("integer"),
  MONEY("numeric"),
  SCORE("real"),
  STATUS("text"),
  LABEL("text"),
  NOTE("text"),
  REGION("varchar"),
  CODE("char(4)"),
  TIME("timestamptz"),
  PRIORITY("priority"),
  TAGS("integer[]"),
  TOKEN("uuid");

  private static final List<String> WORDS =
      List.of("apple", "Banana", "cherry", "Date", "naïve 订单", "it''s", "", "apple ");

  private final String typeName;

  Domain(String typeName) {
    this.typeName = typeName;
  }

  String getTypeName() {
    return typeName;
  }

  boolean isNumber() {
    return compareTo(SCORE) <= 0;
  }

  /** Returns a literal. Scores are multiples of 0.25, so that their sums are exact in any order. */
  String generateLiteral(Random random, List<String> orderIds) {
    return switch (this) {
      case BUYER -> Integer.toString(random.nextInt(-2, 20));
      case ORDER -> chooseElement(random, orderIds);
      case MERCHANT, PRODUCT, QUANTITY -> Integer.toString(random.nextInt(12));
      case MONEY -> random.nextInt(-3, 30) + ".50";
      case SCORE -> Double.toString(random.nextInt(1, 12) * 0.25);
      case STATUS -> chooseElement(random, List.of("'new'", "'paid'", "'sent'"));
      case LABEL, NOTE -> "'" + chooseElement(random, WORDS) + "'";
      case REGION, CODE -> "'r" + random.nextInt(6) + "'";
      case TIME ->
          "'2026-01-%02d 0%d:00:00.000001+00'".formatted(random.nextInt(1, 9), random.nextInt(3));
      case PRIORITY -> chooseElement(random, List.of("'low'", "'normal'", "'high'"));
      case TAGS -> "'{" + random.nextInt(3) + "," + random.nextInt(3) + "}'";
      case TOKEN -> "'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a1" + random.nextInt(10) + "'";
    };
  }

  static <T> T chooseElement(Random random, List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
