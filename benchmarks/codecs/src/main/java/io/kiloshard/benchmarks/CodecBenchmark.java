package io.kiloshard.benchmarks;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import com.google.protobuf.UnsafeByteOperations;
import io.kiloshard.benchmarks.proto.Messages;
import io.kiloshard.benchmarks.sbe.CompletedDecoder;
import io.kiloshard.benchmarks.sbe.CompletedEncoder;
import io.kiloshard.benchmarks.sbe.ExecuteDecoder;
import io.kiloshard.benchmarks.sbe.ExecuteEncoder;
import io.kiloshard.benchmarks.sbe.MessageHeaderDecoder;
import io.kiloshard.benchmarks.sbe.MessageHeaderEncoder;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.PooledByteBufAllocator;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.UnsafeBuffer;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.Warmup;
import org.openjdk.jmh.infra.Blackhole;

/** Encodes and decodes one request and its reply, through a pooled direct buffer. */
@State(Scope.Thread)
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.NANOSECONDS)
@Warmup(iterations = 3, time = 1)
@Measurement(iterations = 3, time = 1)
@Fork(3)
public class CodecBenchmark {
  private final ByteBuf buffer = PooledByteBufAllocator.DEFAULT.directBuffer(8192);
  private final UnsafeBuffer view = new UnsafeBuffer();
  private final MessageHeaderEncoder headerEncoder = new MessageHeaderEncoder();
  private final MessageHeaderDecoder headerDecoder = new MessageHeaderDecoder();
  private final ExecuteEncoder executeEncoder = new ExecuteEncoder();
  private final ExecuteDecoder executeDecoder = new ExecuteDecoder();
  private final CompletedEncoder completedEncoder = new CompletedEncoder();
  private final CompletedDecoder completedDecoder = new CompletedDecoder();
  private final byte[] parameters = new byte[36];
  private byte[] rows;
  private long queryId = 1 << 20;

  /** One order, and a page of 20. */
  @Param({"120", "2400"})
  public int rowBytes;

  @Setup
  public void createRows() {
    rows = new byte[rowBytes];
  }

  @Benchmark
  public void runHandWritten(Blackhole sink) {
    buffer.clear().writeInt(17).writeInt(3).writeInt(1).writeInt(700).writeLong(12);
    buffer.writeLong(++queryId).writeInt(1200).writeLong(queryId << 20);
    buffer.writeInt(parameters.length).writeBytes(parameters);
    sink.consume(buffer.readInt() + buffer.readInt() + buffer.readInt() + buffer.readInt());
    sink.consume(buffer.readLong() + buffer.readLong() + buffer.readInt() + buffer.readLong());
    sink.consume(ByteBufUtil.getBytes(buffer.readSlice(buffer.readInt())));

    buffer.clear().writeInt(1).writeLong(queryId).writeInt(8).writeCharSequence("SELECT 1", UTF_8);
    buffer.writeInt(rows.length).writeBytes(rows);
    sink.consume(buffer.readInt() + buffer.readLong());
    sink.consume(buffer.readString(buffer.readInt(), UTF_8));
    sink.consume(ByteBufUtil.getBytes(buffer.readSlice(buffer.readInt())));
  }

  @Benchmark
  public void runSbe(Blackhole sink) {
    view.wrap(buffer.internalNioBuffer(0, buffer.capacity()).slice());
    executeEncoder
        .wrapAndApplyHeader(view, 0, headerEncoder)
        .shardId(17)
        .statementIndex(3)
        .settingsIndex(1)
        .bucket(700)
        .catalogVersion(12)
        .queryId(++queryId)
        .holdBudgetMillis(1200)
        .commitCounter(queryId << 20)
        .putParameters(parameters, 0, parameters.length);
    ExecuteDecoder request = executeDecoder.wrapAndApplyHeader(view, 0, headerDecoder);
    sink.consume(request.shardId() + request.statementIndex() + request.settingsIndex());
    sink.consume(request.bucket() + request.catalogVersion() + request.queryId());
    sink.consume(request.holdBudgetMillis() + request.commitCounter());
    byte[] decodedParameters = new byte[request.parametersLength()];
    request.getParameters(decodedParameters, 0, decodedParameters.length);
    sink.consume(decodedParameters);

    view.wrap(buffer.internalNioBuffer(0, buffer.capacity()).slice());
    completedEncoder
        .wrapAndApplyHeader(view, 0, headerEncoder)
        .rowCount(1)
        .commitCounter(queryId)
        .commandTag("SELECT 1")
        .putRows(rows, 0, rows.length);
    CompletedDecoder reply = completedDecoder.wrapAndApplyHeader(view, 0, headerDecoder);
    sink.consume(reply.rowCount() + reply.commitCounter());
    sink.consume(reply.commandTag());
    byte[] decodedRows = new byte[reply.rowsLength()];
    reply.getRows(decodedRows, 0, decodedRows.length);
    sink.consume(decodedRows);
  }

  @Benchmark
  public void runProtobuf(Blackhole sink) throws IOException {
    writeMessage(
        Messages.Execute.newBuilder()
            .setShardId(17)
            .setStatementIndex(3)
            .setSettingsIndex(1)
            .setBucket(700)
            .setCatalogVersion(12)
            .setQueryId(++queryId)
            .setHoldBudgetMillis(1200)
            .setCommitCounter(queryId << 20)
            .setParameters(UnsafeByteOperations.unsafeWrap(parameters))
            .build());
    var request = Messages.Execute.parseFrom(buffer.nioBuffer());
    sink.consume(request.getShardId() + request.getStatementIndex() + request.getSettingsIndex());
    sink.consume(request.getBucket() + request.getCatalogVersion() + request.getQueryId());
    sink.consume(request.getHoldBudgetMillis() + request.getCommitCounter());
    sink.consume(request.getParameters().toByteArray());

    writeMessage(
        Messages.Completed.newBuilder()
            .setRowCount(1)
            .setCommitCounter(queryId)
            .setCommandTag("SELECT 1")
            .setRows(UnsafeByteOperations.unsafeWrap(rows))
            .build());
    var reply = Messages.Completed.parseFrom(buffer.nioBuffer());
    sink.consume(reply.getRowCount() + reply.getCommitCounter());
    sink.consume(reply.getCommandTag());
    sink.consume(reply.getRows().toByteArray());
  }

  private void writeMessage(MessageLite message) throws IOException {
    int length = message.getSerializedSize();
    var output = CodedOutputStream.newInstance(buffer.clear().internalNioBuffer(0, length));
    message.writeTo(output);
    output.flush();
    buffer.writerIndex(length);
  }
}
