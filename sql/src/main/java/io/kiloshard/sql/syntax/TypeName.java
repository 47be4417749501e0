package io.kiloshard.sql.syntax;

/** A parsed type name. Names of the SQL standard are mapped to PostgreSQL's internal names. */
record TypeName(String name, boolean hasModifier, boolean isArray) {
  /** Parses a type name with any array bounds. */
  static TypeName parseType(Parser parser) {
    TokenCursor cursor = parser.cursor;
    TypeName element = parseElementType(parser);
    boolean hasFields = element.skipIntervalFields(parser);
    boolean isArray = cursor.acceptTokens("array");
    while (cursor.isAt("[")) {
      cursor.skipBalanced();
      isArray = true;
    }
    return new TypeName(element.name, element.hasModifier || hasFields, isArray);
  }

  /** Never fails at an identifier, so a caller can test for a typed literal and go back. */
  static TypeName parseElementType(Parser parser) {
    TokenCursor cursor = parser.cursor;
    boolean isKeyword = cursor.peek().kind() == TokenKind.WORD && !cursor.peek(1).is(".");
    var qualifiedName = new StringBuilder(cursor.expectIdentifier());
    while (cursor.peek(1).isIdentifier() && cursor.acceptTokens(".")) {
      qualifiedName.append('.').append(cursor.expectIdentifier());
    }
    String name = qualifiedName.toString();
    if (isKeyword) {
      name = parseStandardName(cursor, name);
    } else if (name.startsWith("pg_catalog.")) {
      name = name.substring("pg_catalog.".length());
    }
    boolean hasModifier = parser.skipGroup();
    if (cursor.acceptTokens("with", "time", "zone")) {
      name += "tz";
    } else {
      cursor.acceptTokens("without", "time", "zone");
    }
    return new TypeName(name, hasModifier, false);
  }

  /** Consumes a qualifier such as DAY TO SECOND(3) if this type is interval. */
  boolean skipIntervalFields(Parser parser) {
    boolean hasFields = false;
    while (name.equals("interval")
        && parser.cursor.acceptAny("year", "month", "day", "hour", "minute", "second", "to")) {
      parser.skipGroup();
      hasFields = true;
    }
    return hasFields;
  }

  Expression createCast(Span span, Expression operand) {
    return new Expression.Cast(span, operand, name, hasModifier, isArray);
  }

  private static String parseStandardName(TokenCursor cursor, String firstWord) {
    return switch (firstWord) {
      case "smallint" -> "int2";
      case "int", "integer" -> "int4";
      case "bigint" -> "int8";
      case "real" -> "float4";
      case "float" -> "float8";
      case "double" -> cursor.acceptTokens("precision") ? "float8" : firstWord;
      case "dec", "decimal" -> "numeric";
      case "boolean" -> "bool";
      case "bit" -> cursor.acceptTokens("varying") ? "varbit" : firstWord;
      case "char", "character", "nchar" -> cursor.acceptTokens("varying") ? "varchar" : "bpchar";
      case "national" ->
          cursor.acceptAny("char", "character") ? parseStandardName(cursor, "char") : firstWord;
      default -> firstWord;
    };
  }
}
