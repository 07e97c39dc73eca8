"""Scores a Parquet table of users and items in a local Spark job, with a broadcast model.

    python examples/spark_scores.py reader.toml MODEL IN.parquet OUT.parquet

It needs farspan-reader, pyspark, pandas and pyarrow. Only the driver has the profile.
"""

import sys

import pandas as pd
from pyspark.sql import SparkSession

from farspan import Client, LongTable

profile, name, source, target = sys.argv[1:]
spark = (
    SparkSession.builder.master("local[2]")
    .config("spark.driver.bindAddress", "127.0.0.1")
    .config("spark.driver.host", "127.0.0.1")
    .config("spark.ui.enabled", "false")
    .getOrCreate()
)
model = spark.sparkContext.broadcast(Client(profile).model(name, ignore_unknown=True))


def score(lines: pd.DataFrame) -> pd.DataFrame:
    table = LongTable(lines)
    return pd.DataFrame(
        {
            "user": [str(user) for user in table.users],
            "scores": list(model.value.transform(table)),
            "fraud": model.value.fraud_score(table),
        }
    )


lines = spark.read.parquet(source)
buckets = lines.groupBy(lines["user"].cast("string").substr(-2, 2))  # keeps a user's lines together
schema = "user string, scores array<double>, fraud double"
buckets.applyInPandas(score, schema).write.parquet(target)
spark.stop()
