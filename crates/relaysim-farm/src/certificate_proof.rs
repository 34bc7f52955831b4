//! The exchange by which a coordinator proves to the holder of a token that a self-signed certificate is its own.
//!
//! Both sides run SPAKE2 with the token as the password, and the coordinator authenticates the certificate with the
//! resulting key. No message lets its reader test guesses of a token offline, and the exchange needs no secure channel.

use crate::Token;
use relaysim_campaign::CampaignError;
use serde::{Deserialize, Serialize};
use spake2::{Ed25519Group, Identity, Password, Spake2};

pub(crate) const CERTIFICATE_PATH: &str = "/api/certificate";
/// A coordinator has up to four configured tokens, and that of the workers of `farm up`.
pub(crate) const MAX_TOKEN_COUNT: usize = 5;

/// The client does not know the index of its token on the coordinator, so it starts one exchange per index.
#[derive(Serialize, Deserialize)]
pub(crate) struct ProofRequest {
    messages: [Vec<u8>; MAX_TOKEN_COUNT],
}

#[derive(Serialize, Deserialize)]
pub(crate) struct ProofResponse {
    /// In DER format.
    certificate: Vec<u8>,
    /// The SPAKE2 message and the certificate's authentication code, for each of the coordinator's tokens.
    proofs: Vec<(Vec<u8>, [u8; blake3::OUT_LEN])>,
}

/// The client's state between its request and the response.
pub(crate) struct ProofVerifier(Vec<Spake2<Ed25519Group>>);

fn create_parameters(token: &Token) -> (Password, Identity, Identity) {
    (Password::new(token.expose_secret()), Identity::new(b"relaysim client"), Identity::new(b"relaysim coordinator"))
}

fn compute_authentication_code(shared_key: &[u8], certificate: &[u8]) -> blake3::Hash {
    blake3::keyed_hash(&blake3::derive_key("relaysim certificate proof", shared_key), certificate)
}

impl ProofVerifier {
    pub fn start_exchange(token: &Token) -> (Self, ProofRequest) {
        let ((password, client, coordinator), mut states) = (create_parameters(token), Vec::new());
        let messages = std::array::from_fn(|_| {
            let (state, message) = Spake2::start_a(&password, &client, &coordinator);
            states.push(state);
            message
        });
        (Self(states), ProofRequest { messages })
    }

    /// Returns the certificate if a holder of the token has authenticated it.
    pub fn verify_response(self, ProofResponse { certificate, proofs }: ProofResponse) -> Option<Vec<u8>> {
        let is_authentic = self.0.into_iter().zip(proofs).any(|(state, (message, code))| {
            state.finish(&message).is_ok_and(|key| compute_authentication_code(&key, &certificate) == code)
        });
        is_authentic.then_some(certificate)
    }
}

impl ProofRequest {
    pub fn create_response(&self, tokens: &[Token], certificate: &[u8]) -> Result<ProofResponse, CampaignError> {
        let proofs = tokens.iter().zip(&self.messages).map(|(token, client_message)| {
            let (password, client, coordinator) = create_parameters(token);
            let (state, message) = Spake2::<Ed25519Group>::start_b(&password, &client, &coordinator);
            let key = (state.finish(client_message))
                .map_err(|error| CampaignError::InvalidInput(format!("invalid SPAKE2 message: {error}")))?;
            Ok((message, compute_authentication_code(&key, certificate).into()))
        });
        Ok(ProofResponse { certificate: certificate.into(), proofs: proofs.collect::<Result<_, CampaignError>>()? })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn proof_holds_only_for_its_token_certificate_and_request() {
        let tokens = ["read", "submit"].map(|text| text.parse::<Token>().unwrap());
        let run_exchange = |coordinator_tokens: &[Token]| {
            let (verifier, request) = ProofVerifier::start_exchange(&tokens[1]);
            (verifier, request.create_response(coordinator_tokens, b"certificate").unwrap())
        };
        let (verifier, response) = run_exchange(&tokens);
        assert_eq!(verifier.verify_response(response).unwrap(), b"certificate");

        let (verifier, response) = run_exchange(&[tokens[0].clone(), tokens[0].clone()]);
        assert_eq!(verifier.verify_response(response), None);
        let (verifier, response) = run_exchange(&tokens);
        assert_eq!(verifier.verify_response(ProofResponse { certificate: b"other".into(), ..response }), None);
        assert_eq!(run_exchange(&tokens).0.verify_response(run_exchange(&tokens).1), None);
    }
}
