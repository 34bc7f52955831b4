use crate::{RSA_KEY, list_corruptions};

/// The signature of a message of under 32 bytes is real.
const MESSAGES: [&[u8]; 3] = [b"first", &[2; 32], &[3; 33]];
const ALGORITHM_COUNT: usize = 5;

/// For each algorithm, a public key and its signatures of `MESSAGES`.
macro_rules! sign_messages {
    ($library:ident $(, $generator:expr)?) => {{
        use $library::signature::*;
        let generator = $library::rand::SystemRandom::new();
        let [p256, p384] = [&ECDSA_P256_SHA256_ASN1_SIGNING, &ECDSA_P384_SHA384_FIXED_SIGNING].map(|algorithm| {
            let document = EcdsaKeyPair::generate_pkcs8(algorithm, &generator).unwrap();
            let key = EcdsaKeyPair::from_pkcs8(algorithm, document.as_ref() $(, $generator)?).unwrap();
            let signatures = MESSAGES.map(|message| key.sign(&generator, message).unwrap().as_ref().to_vec());
            (key.public_key().as_ref().to_vec(), signatures)
        });
        let [pkcs1, pss] = [&RSA_PKCS1_SHA256 as &dyn RsaEncoding, &RSA_PSS_SHA256].map(|encoding| {
            let (key, mut output) = (RsaKeyPair::from_pkcs8(RSA_KEY).unwrap(), [0; 256]);
            let signatures =
                MESSAGES.map(|message| key.sign(encoding, &generator, message, &mut output).map(|()| output.to_vec()));
            (key.public_key().as_ref().to_vec(), signatures.map(Result::unwrap))
        });
        let key = Ed25519KeyPair::from_pkcs8(Ed25519KeyPair::generate_pkcs8(&generator).unwrap().as_ref()).unwrap();
        let signatures = MESSAGES.map(|message| key.sign(message).as_ref().to_vec());
        assert_eq!(signatures, MESSAGES.map(|message| key.sign(message).as_ref().to_vec()));
        [p256, p384, pkcs1, pss, (key.public_key().as_ref().to_vec(), signatures)]
    }};
}

macro_rules! define_verifier {
    ($library:ident) => {
        |index, key, message, signature| {
            use $library::signature::*;
            let algorithms: [&dyn VerificationAlgorithm; ALGORITHM_COUNT] = [
                &ECDSA_P256_SHA256_ASN1,
                &ECDSA_P384_SHA384_FIXED,
                &RSA_PKCS1_2048_8192_SHA256,
                &RSA_PSS_2048_8192_SHA256,
                &ED25519,
            ];
            UnparsedPublicKey::new(algorithms[index], key).verify(message, signature).is_ok()
        }
    };
}

const VERIFIERS: [fn(usize, &[u8], &[u8], &[u8]) -> bool; 2] = [define_verifier!(ring), define_verifier!(aws_lc_rs)];

pub fn check_signatures(is_fast: bool) {
    let results = [sign_messages!(ring, &ring::rand::SystemRandom::new()), sign_messages!(aws_lc_rs)];
    for (index, (key, signatures)) in results.iter().flat_map(|result| result.iter().enumerate()) {
        let (message, signature) = (MESSAGES[2], &signatures[2]);
        assert_eq!(signature[..32] == signatures[1][..32], is_fast);
        for verify in VERIFIERS {
            assert!(MESSAGES.iter().zip(signatures).all(|(message, signature)| verify(index, key, message, signature)));
            assert!((0..ALGORITHM_COUNT).all(|other| verify(other, key, message, signature) == (other == index)));
            assert!(!verify(index, key, message, &signatures[0]) && !verify(index, key, MESSAGES[0], signature));
            assert!(!verify(index, key, message, &signature[1..]));
            assert!(list_corruptions(key).step_by(13).all(|key| !verify(index, &key, message, signature)));
            assert!(list_corruptions(message).all(|message| !verify(index, key, &message, signature)));
            assert!(list_corruptions(signature).step_by(13).all(|signature| !verify(index, key, message, &signature)));
        }
    }
    check_reencoded_signatures();
    check_other_key_types(&results[0][2].0, &results[0][2].1[2]);
}

fn check_other_key_types(key: &[u8], signature: &[u8]) {
    use {aws_lc_rs::signature as aws, ring::signature::*};
    let components = RsaPublicKeyComponents::<Vec<u8>>::from(RsaKeyPair::from_pkcs8(RSA_KEY).unwrap().public());
    let aws_components = aws::RsaPublicKeyComponents { n: &components.n, e: &components.e };
    let parsed_key = aws::ParsedPublicKey::new(&aws::RSA_PKCS1_2048_8192_SHA256, key).unwrap();
    for (message, expected) in MESSAGES.into_iter().zip([false, false, true]) {
        assert_eq!(components.verify(&RSA_PKCS1_2048_8192_SHA256, message, signature).is_ok(), expected);
        assert_eq!(aws_components.verify(&aws::RSA_PKCS1_2048_8192_SHA256, message, signature).is_ok(), expected);
        assert_eq!(parsed_key.verify_sig(message, signature).is_ok(), expected);
    }
}

/// Converts an ECDSA signature from `r || s` to DER.
fn encode_der_signature(signature: &[u8]) -> Vec<u8> {
    let encode_integer = |bytes: &[u8]| {
        let digits = &bytes[bytes.iter().take_while(|&&byte| byte == 0).count()..];
        let padding = &[0][..usize::from(digits[0] >= 0x80)];
        [&[2, (padding.len() + digits.len()) as u8], padding, digits].concat()
    };
    let body = Vec::from_iter(signature.chunks(32).flat_map(encode_integer));
    [&[0x30, body.len() as u8], &body[..]].concat()
}

/// Replaces `s` of a P-256 signature `r || s` by the group order minus `s`.
fn negate_signature(signature: &[u8]) -> Vec<u8> {
    let [high, low] = [32, 48].map(|offset| u128::from_be_bytes(signature[offset..][..16].try_into().unwrap()));
    let (low, borrows) = 0xbce6faada7179e84f3b9cac2fc632551_u128.overflowing_sub(low);
    let high = 0xffffffff00000000ffffffffffffffff - high - u128::from(borrows);
    [&signature[..32], &high.to_be_bytes(), &low.to_be_bytes()].concat()
}

fn check_reencoded_signatures() {
    use ring::signature::*;
    let (generator, algorithm) = (ring::rand::SystemRandom::new(), &ECDSA_P256_SHA256_FIXED_SIGNING);
    let document = EcdsaKeyPair::generate_pkcs8(algorithm, &generator).unwrap();
    let key = EcdsaKeyPair::from_pkcs8(algorithm, document.as_ref(), &generator).unwrap();
    for message in MESSAGES {
        let signature = key.sign(&generator, message).unwrap();
        for signature in [signature.as_ref(), &negate_signature(signature.as_ref())].map(encode_der_signature) {
            assert!(VERIFIERS.iter().all(|verify| verify(0, key.public_key().as_ref(), message, &signature)));
            assert!(!VERIFIERS.iter().any(|verify| verify(0, key.public_key().as_ref(), b"other", &signature)));
        }
    }
}
