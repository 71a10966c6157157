package io.wharf.schema;

/** What GRANT can allow on a table, a view, a schema, a location or the database. */
public enum Privilege {
  INSERT('a'),
  SELECT('r'),
  UPDATE('w'),
  DELETE('d'),
  TRUNCATE('D'),
  MAINTAIN('m'),
  ERASE('e'),
  USAGE('U'),
  CREATE('C'),
  TEMPORARY('T'),
  CONNECT('c'),
  READ('R'),
  WRITE('W');

  private final char abbreviation;

  Privilege(char abbreviation) {
    this.abbreviation = abbreviation;
  }

  /** Returns the letter that stands for this privilege in PostgreSQL's {@code aclitem}. */
  public char getAbbreviation() {
    return abbreviation;
  }
}
