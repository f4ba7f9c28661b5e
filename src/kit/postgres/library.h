#pragma once

#include <libpq-fe.h>
#include <openssl/ssl.h>

#include "base/result.h"

namespace perdure::kit::postgres {

/// libpq, loaded on first use. Linked in, it and its twenty libraries would slow every start of
/// every part.
class Library {
  void* handle_;
  const char* missing_ = nullptr;

 public:
  /// It lasts as long as the process.
  static Result<const Library*> load();

#define PERDURE_FROM_LIBPQ(name) \
  decltype(&::name) name { reinterpret_cast<decltype(&::name)>(find(#name)) }  // NOLINT
  PERDURE_FROM_LIBPQ(PQbackendPID);
  PERDURE_FROM_LIBPQ(PQcancel);
  PERDURE_FROM_LIBPQ(PQclear);
  PERDURE_FROM_LIBPQ(PQconndefaults);
  PERDURE_FROM_LIBPQ(PQconnectdbParams);
  PERDURE_FROM_LIBPQ(PQconnectionNeedsPassword);
  PERDURE_FROM_LIBPQ(PQconnectionUsedPassword);
  PERDURE_FROM_LIBPQ(PQconninfoFree);
  PERDURE_FROM_LIBPQ(PQconninfoParse);
  PERDURE_FROM_LIBPQ(PQconsumeInput);
  PERDURE_FROM_LIBPQ(PQenterPipelineMode);
  PERDURE_FROM_LIBPQ(PQerrorMessage);
  PERDURE_FROM_LIBPQ(PQfinish);
  PERDURE_FROM_LIBPQ(PQflush);
  PERDURE_FROM_LIBPQ(PQfreeCancel);
  PERDURE_FROM_LIBPQ(PQgetCancel);
  PERDURE_FROM_LIBPQ(PQgetResult);
  PERDURE_FROM_LIBPQ(PQgetlength);
  PERDURE_FROM_LIBPQ(PQgetvalue);
  PERDURE_FROM_LIBPQ(PQhost);
  PERDURE_FROM_LIBPQ(PQhostaddr);
  PERDURE_FROM_LIBPQ(PQisBusy);
  PERDURE_FROM_LIBPQ(PQnfields);
  PERDURE_FROM_LIBPQ(PQntuples);
  PERDURE_FROM_LIBPQ(PQparameterStatus);
  PERDURE_FROM_LIBPQ(PQpingParams);
  PERDURE_FROM_LIBPQ(PQpipelineSync);
  PERDURE_FROM_LIBPQ(PQport);
  PERDURE_FROM_LIBPQ(PQresultErrorField);
  PERDURE_FROM_LIBPQ(PQresultStatus);
  PERDURE_FROM_LIBPQ(PQsendPrepare);
  PERDURE_FROM_LIBPQ(PQsendQueryParams);
  PERDURE_FROM_LIBPQ(PQsendQueryPrepared);
  PERDURE_FROM_LIBPQ(PQsetNoticeReceiver);
  PERDURE_FROM_LIBPQ(PQsetnonblocking);
  PERDURE_FROM_LIBPQ(PQsocket);
  PERDURE_FROM_LIBPQ(PQsslInUse);
  PERDURE_FROM_LIBPQ(PQsslStruct);
  PERDURE_FROM_LIBPQ(PQstatus);
  // Those of libpq's own OpenSSL, which is not the one that is linked in.
  PERDURE_FROM_LIBPQ(SSL_get_error);
  PERDURE_FROM_LIBPQ(SSL_read);
  PERDURE_FROM_LIBPQ(SSL_write);
#undef PERDURE_FROM_LIBPQ

 private:
  explicit Library(void* handle) : handle_(handle) {}
  void* find(const char* name);
};

}  // namespace perdure::kit::postgres
