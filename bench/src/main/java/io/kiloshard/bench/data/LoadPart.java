package io.kiloshard.bench.data;

/** The rows that one of {@code count} loaders copies. {@code number} counts from 1. */
public record LoadPart(int number, int count) {
  public static final LoadPart WHOLE = new LoadPart(1, 1);

  public LoadPart {
    if (number < 1 || number > count) {
      throw new IllegalArgumentException(
          "the part number must be in 1..%d, but is %d".formatted(count, number));
    }
  }

  /** Parses {@code NUMBER/COUNT}. */
  public static LoadPart parse(String text) {
    if (!text.matches("\\d{1,9}/\\d{1,9}")) {
      throw new IllegalArgumentException("expected NUMBER/COUNT, such as 3/12");
    }
    String[] numbers = text.split("/", 2);
    return new LoadPart(Integer.parseInt(numbers[0]), Integer.parseInt(numbers[1]));
  }
}
