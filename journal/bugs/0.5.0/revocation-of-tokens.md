# A revocation was neither immediate nor lasting (P38)

**Found by** model testers, in the parts "privacy and access" and "operator".

| symptom | cause | fix |
| --- | --- | --- |
| A removed token's stream went on, and its open request submitted a payment 45 s later. | The token was checked only at the request's head. | Each token has a revocation signal. It cancels the handler with 401, and ends the response's body. A connection without a remaining valid token is closed. |
| A reload was lost while the gateway waited for its admission, or restarted its stores. | The SIGHUP listener started after the API, and the configuration was read before the waits. | The gateway subscribes, and then reads the credentials again before its API listens. |
| An ended viewer token was valid again once `token_digests` had their former value. | Its key follows from that list alone. | A token has its time of issue, and the file `viewer-keys` has the time at which each key was replaced. |
| An invalid certificate kept a removed token valid. A review by a model found this during the fix. | The reload was all or nothing. | The tokens change in any case. |

**Options.** Closing every connection that has seen the token is simpler, but behind a proxy it also ends other clients' requests.
A revocation counter for viewer tokens needs no clock, but replicas with different histories would reject each other's tokens; the times differ only by the gap between their reloads.
Binding a viewer token to the API token that created it needs no file, but an added digest would then end none, which the manual promises.

**Cost.** A request registers one waiter. The token keeps its length, since the time of issue replaces 8 of the tag's 32 bytes. Tokens of release 0.4.0 stay valid, and a process of that release rejects the new ones.
A gateway that loses its disk forgets which keys have ended.

**Tests.** The module `revocation` of curlew-http's tests, `viewer_keys::tests`, and `node_process::revocations_outlast_a_delayed_start_and_the_return_of_a_configuration`.
