/* The way back: Channel, ServerTarget::on_answer */

inline stop_zombie() {
  withdraw_calls();
  clear(now.life[1])
}

#define was_cancelled(n) \
  (me.call[n].cancelled || (me.call[n].op == WAITING_WRITE && any_call(is_close)))

inline check_outcome(n) {
  if
  :: me.call[n].op == READ ->
     check(exposed_read_stays,
           who == ZOMBIE || exposed_read[n] == 0 || exposed_read[n] == message.outcome)
  :: else ->
     check(repeat_is_original, first_outcome[n] == 0 || first_outcome[n] == message.outcome);
     first_outcome[n] = message.outcome;
     check(cancelled_on_request, who == ZOMBIE || message.outcome != CANCELLED || was_cancelled(n))
  fi
}

#define may_receive (me.runs && my_link.replies > 0)

inline receive() {
  pop(my_link.reply, my_link.replies);
  printf("life %d gets outcome %d for call %d\n", who, message.outcome, message.ticket);
  check(no_false_fence, who == ZOMBIE || message.outcome != FENCED);
  if
  :: message.outcome == FENCED -> stop_zombie()
  :: message.outcome != FENCED && message.op == END_PROCESS -> me.ending = ANSWERED
  :: message.outcome != FENCED && message.op != END_PROCESS && is_live && is_open(message.ticket) ->
     check(no_false_mismatch, message.outcome != MISMATCH);
     if
     :: message.outcome != MISMATCH ->
        check_outcome(message.ticket);
        note_answer(message.ticket, message.outcome)
     :: else
     fi
  :: else
  fi
}
