"""A dbt adapter for the tests, because conda-forge has no dbt-postgres. It issues the same kinds of statement."""

import contextlib
import dataclasses
import pathlib

import psycopg2
from dbt.adapters.base import AdapterPlugin, ConstraintSupport
from dbt.adapters.contracts.connection import AdapterResponse, Credentials
from dbt.adapters.sql import SQLAdapter, SQLConnectionManager
from dbt_common.contracts.constraints import ConstraintType


@dataclasses.dataclass
class EnvironmentCredentials(Credentials):
    type = "minimal"
    unique_field = "minimal"

    def _connection_keys(self):
        return ("database", "schema")


class ConnectionManager(SQLConnectionManager):
    TYPE = "minimal"

    @classmethod
    def open(cls, connection):
        connection.handle = psycopg2.connect("")
        connection.state = "open"
        return connection

    def cancel(self, connection):
        connection.handle.cancel()

    def exception_handler(self, sql):
        return contextlib.nullcontext()

    @classmethod
    def get_response(cls, cursor):
        return AdapterResponse(_message=cursor.statusmessage)

    @classmethod
    def data_type_code_to_name(cls, type_code):
        return psycopg2.extensions.string_types[type_code].name


class MinimalAdapter(SQLAdapter):
    ConnectionManager = ConnectionManager
    CONSTRAINT_SUPPORT = dict.fromkeys(ConstraintType, ConstraintSupport.ENFORCED)

    @classmethod
    def date_function(cls):
        return "now()"

    def valid_incremental_strategies(self):
        return ["merge"]


Plugin = AdapterPlugin(
    MinimalAdapter, EnvironmentCredentials, str(pathlib.Path(__file__).parent / "include"), project_name="dbt_minimal")
