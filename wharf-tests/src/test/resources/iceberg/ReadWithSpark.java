import org.apache.spark.sql.SparkSession;

/** Usage: CATALOG_URI OUTPUT_DIRECTORY TABLE... Copies each table's rows to Parquet. */
public class ReadWithSpark {
  public static void main(String[] arguments) {
    SparkSession spark =
        SparkSession.builder()
            .master("local[2]")
            .config("spark.ui.enabled", "false")
            .config("spark.driver.host", "127.0.0.1")
            .config("spark.driver.bindAddress", "127.0.0.1")
            .config("spark.sql.parquet.outputTimestampType", "TIMESTAMP_MICROS")
            .config("spark.sql.catalog.wharf", "org.apache.iceberg.spark.SparkCatalog")
            .config("spark.sql.catalog.wharf.type", "rest")
            .config("spark.sql.catalog.wharf.uri", arguments[0])
            .config("spark.sql.catalog.wharf.cache-enabled", "false")
            .getOrCreate();
    for (int i = 2; i < arguments.length; i++) {
      spark
          .sql("SELECT * FROM wharf.public." + arguments[i])
          .write()
          .parquet(arguments[1] + "/" + arguments[i]);
    }
    spark.stop();
  }
}
