package io.kiloshard.protocol;

import static io.kiloshard.protocol.ValueCodec.mapList;

import io.kiloshard.core.routing.Address;
import io.kiloshard.core.routing.LoopAddress;
import io.kiloshard.core.shard.WitnessTerm;
import io.kiloshard.core.shard.WitnessTerm.Confirmation;
import io.kiloshard.core.shard.WitnessTerm.Revocation;
import io.kiloshard.protocol.wire.Changes;
import io.netty.buffer.ByteBuf;

/** The messages with which agents revoke page leases. See {@link WitnessTerm}. */
public final class WitnessCodec {
  private WitnessCodec() {}

  public static void encodeTerm(ByteBuf output, WitnessTerm term) {
    var builder =
        Changes.WitnessTerm.newBuilder().setId(term.id()).setSubscriptionId(term.subscriptionId());
    for (LoopAddress witness : term.witnesses()) {
      builder
          .addWitnessesBuilder()
          .setHost(witness.agent().host())
          .setPort(witness.agent().port())
          .setLoopIndex(witness.loopIndex());
    }
    Payloads.writeMessage(output, builder.build());
  }

  public static WitnessTerm decodeTerm(ByteBuf input) {
    Changes.WitnessTerm term = Payloads.readMessage(input, Changes.WitnessTerm.parser());
    return new WitnessTerm(
        term.getId(),
        term.getSubscriptionId(),
        mapList(
            term.getWitnessesList(),
            witness ->
                new LoopAddress(
                    new Address(witness.getHost(), witness.getPort()), witness.getLoopIndex())));
  }

  public static void encodeConfirmationRequest(ByteBuf output, long termId) {
    Payloads.writeMessage(
        output, Changes.ConfirmationRequest.newBuilder().setTermId(termId).build());
  }

  /** Returns the term's ID. */
  public static long decodeConfirmationRequest(ByteBuf input) {
    return Payloads.readMessage(input, Changes.ConfirmationRequest.parser()).getTermId();
  }

  public static void encodeConfirmation(ByteBuf output, Confirmation confirmation) {
    Payloads.writeMessage(
        output,
        Changes.Confirmation.newBuilder()
            .setDurationNanos(confirmation.durationNanos())
            .addAllRevocations(mapList(confirmation.revocations(), WitnessCodec::createMessage))
            .build());
  }

  public static Confirmation decodeConfirmation(ByteBuf input) {
    Changes.Confirmation confirmation = Payloads.readMessage(input, Changes.Confirmation.parser());
    return new Confirmation(
        confirmation.getDurationNanos(),
        mapList(confirmation.getRevocationsList(), WitnessCodec::createRevocation));
  }

  public static void encodeRevocation(ByteBuf output, Revocation revocation) {
    Payloads.writeMessage(output, createMessage(revocation));
  }

  public static Revocation decodeRevocation(ByteBuf input) {
    return createRevocation(Payloads.readMessage(input, Changes.Revocation.parser()));
  }

  public static void encodeRevocationReply(ByteBuf output, boolean isAccepted) {
    Payloads.writeMessage(
        output, Changes.RevocationReply.newBuilder().setIsAccepted(isAccepted).build());
  }

  /** Returns whether the witness has accepted the revocation. */
  public static boolean decodeRevocationReply(ByteBuf input) {
    return Payloads.readMessage(input, Changes.RevocationReply.parser()).getIsAccepted();
  }

  private static Changes.Revocation createMessage(Revocation revocation) {
    return Changes.Revocation.newBuilder()
        .setTermId(revocation.termId())
        .setSubscriptionId(revocation.subscriptionId())
        .setBatchNumber(revocation.batchNumber())
        .build();
  }

  private static Revocation createRevocation(Changes.Revocation message) {
    return new Revocation(
        message.getTermId(), message.getSubscriptionId(), message.getBatchNumber());
  }
}
