# An import did not mention the source's settings

**Found by** a model tester, on 9c1a6f2f, as a lead: after `ALTER DATABASE … SET timezone`, a view with `::date` gave another day in the cluster.

**Cause.** Defaults belong to the whole cluster, which may already hold other data, so an import cannot adopt them. `check` listed a different locale, but no setting.

**Fix.** `check` names each setting of ALTER DATABASE and ALTER ROLE. The source's own `timezone` default is not compared: the driver overrides it in each connection, and only a superuser can read the file's value.

**Test.** `ImportTest.checkNamesTheSettingsOfTheSourceDatabase`.
