package quarry.core.kernel;

import quarry.core.identity.PeerId;
import quarry.wire.AuditNotice;
import quarry.wire.CheckMessage;
import quarry.wire.Discord;
import quarry.wire.HomeMessage;
import quarry.wire.ItemMessage;
import quarry.wire.LoanMessage;
import quarry.wire.MailMessage;
import quarry.wire.Message;
import quarry.wire.SpecimenMessage;
import quarry.wire.WorkMessage;

/** Wraps and sends the work core's messages. */
public final class WorkMessages {
  private WorkMessages() {}

  public static void send(Env env, PeerId to, LoanMessage.Builder message) {
    send(env, to, WorkMessage.newBuilder().setLoan(message));
  }

  public static void send(Env env, PeerId to, HomeMessage.Builder message) {
    send(env, to, WorkMessage.newBuilder().setHome(message));
  }

  public static void send(Env env, PeerId to, CheckMessage.Builder message) {
    send(env, to, WorkMessage.newBuilder().setCheck(message));
  }

  public static void send(Env env, PeerId to, Discord.Builder message) {
    send(env, to, WorkMessage.newBuilder().setDiscord(message));
  }

  public static void send(Env env, PeerId to, AuditNotice.Builder message) {
    send(env, to, WorkMessage.newBuilder().setAuditNotice(message));
  }

  public static void send(Env env, PeerId to, SpecimenMessage.Builder message) {
    send(env, to, WorkMessage.newBuilder().setSpecimen(message));
  }

  public static void send(Env env, PeerId to, ItemMessage.Builder message) {
    send(env, to, WorkMessage.newBuilder().setItem(message));
  }

  public static void send(Env env, PeerId to, MailMessage.Builder message) {
    send(env, to, WorkMessage.newBuilder().setMail(message));
  }

  private static void send(Env env, PeerId to, WorkMessage.Builder message) {
    env.network().send(to, Message.newBuilder().setWork(message).build());
  }
}
