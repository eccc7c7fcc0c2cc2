export interface Options {
  /** For how many milliseconds a call is repeated once it has failed. The default is 30,000. */
  timeout?: number;
}

/** Changes a client in place, so that each of its writes takes effect once, and returns it. A second call does nothing. */
export function adapt<Client extends object>(client: Client, options?: Options): Client;

/** Has the writes that `work` makes carry `id`, for an event that may be handled twice. An ID serves one write or block for each key. */
export function withRequestId<Result>(id: string, work: () => Result): Result;

/** A write may have taken effect, or may yet. Repeat the call under `withRequestId` to learn which. */
export class UnknownError extends Error {
  /** There is none if no ID makes a repeat safe. */
  requestId: string | undefined;
  /** The error of a whole pipeline has each command's untransformed reply, or its error. */
  results: unknown[] | undefined;
}
