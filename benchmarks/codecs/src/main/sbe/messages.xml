<?xml version="1.0" encoding="UTF-8"?>
<sbe:messageSchema xmlns:sbe="http://fixprotocol.io/2016/sbe" package="io.kiloshard.benchmarks.sbe" id="1">
  <types>
    <composite name="messageHeader">
      <type name="blockLength" primitiveType="uint16"/>
      <type name="templateId" primitiveType="uint16"/>
      <type name="schemaId" primitiveType="uint16"/>
      <type name="version" primitiveType="uint16"/>
    </composite>
    <composite name="bytes">
      <type name="length" primitiveType="uint32" maxValue="1073741824"/>
      <type name="varData" primitiveType="uint8" length="0"/>
    </composite>
    <composite name="text">
      <type name="length" primitiveType="uint16"/>
      <type name="varData" primitiveType="uint8" length="0" characterEncoding="UTF-8"/>
    </composite>
  </types>
  <sbe:message name="Execute" id="1">
    <field name="shardId" id="1" type="int32"/>
    <field name="statementIndex" id="2" type="int32"/>
    <field name="settingsIndex" id="3" type="int32"/>
    <field name="bucket" id="4" type="int32"/>
    <field name="catalogVersion" id="5" type="int64"/>
    <field name="queryId" id="6" type="int64"/>
    <field name="holdBudgetMillis" id="7" type="int32"/>
    <field name="commitCounter" id="8" type="int64"/>
    <data name="parameters" id="9" type="bytes"/>
  </sbe:message>
  <sbe:message name="Completed" id="2">
    <field name="rowCount" id="1" type="int32"/>
    <field name="commitCounter" id="2" type="int64"/>
    <data name="commandTag" id="3" type="text"/>
    <data name="rows" id="4" type="bytes"/>
  </sbe:message>
</sbe:messageSchema>
