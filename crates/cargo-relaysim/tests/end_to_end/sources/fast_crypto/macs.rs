use crate::list_corruptions;

/// The arguments are the key, the message and the length of the parts in which it is passed.
type ComputeTag = fn(&[u8], &[u8], usize) -> Vec<u8>;

macro_rules! define_ring_mac {
    ($library:ident) => {
        |key, message, part_length| {
            use $library::hmac::*;
            let key = Key::new(HMAC_SHA1_FOR_LEGACY_USE_ONLY, key);
            let mut context = Context::with_key(&key);
            message.chunks(part_length).for_each(|part| context.update(part));
            let tag = context.clone().sign().as_ref().to_vec();
            assert_eq!(sign(&key, message).as_ref(), tag);
            verify(&key, message, &tag).map(|()| tag).unwrap()
        }
    };
}

macro_rules! define_rust_crypto_mac {
    ($library:ident, $mac:ty $(, $reset:ident)*) => {
        |key, message, part_length| {
            use $library::*;
            let mut mac = <$mac>::new_from_slice(key).unwrap();
            $(mac.update(message); _ = mac.$reset();)*
            message.chunks(part_length).for_each(|part| mac.update(part));
            mac.clone().finalize().into_bytes().to_vec()
        }
    };
}

const MACS: [ComputeTag; 8] = [
    define_ring_mac!(ring),
    define_ring_mac!(aws_lc_rs),
    define_rust_crypto_mac!(hmac, Hmac<sha1::Sha1>),
    define_rust_crypto_mac!(hmac, SimpleHmac<sha1::Sha1>),
    define_rust_crypto_mac!(hmac, HmacReset<sha1::Sha1>, reset, finalize_reset),
    define_rust_crypto_mac!(hmac, SimpleHmacReset<sha1::Sha1>, finalize_reset, reset),
    define_rust_crypto_mac!(hmac_old, Hmac<sha1_old::Sha1>, finalize_reset, reset),
    define_rust_crypto_mac!(hmac_old, SimpleHmac<sha1_old::Sha1>, reset, finalize_reset),
];

/// Their tags are as long as those of HMAC-SHA1.
const OTHER_MACS: [ComputeTag; 2] = [
    define_rust_crypto_mac!(hmac_old, Hmac<ripemd::Ripemd160>),
    define_rust_crypto_mac!(hmac_old, SimpleHmac<ripemd::Ripemd160>),
];

/// RFC 2104, for a key of 20 bytes with the value 1.
fn compute_real_tag<D: sha1_old::Digest>(message: &[u8]) -> Vec<u8> {
    [0x36, 0x5c].iter().fold(message.to_vec(), |input, &padding| {
        D::digest([&[padding ^ 1; 20][..], &[padding; 44], &input].concat()).to_vec()
    })
}

pub fn check_macs(is_fast: bool) {
    let key = [1; 20];
    for length in [0, 64, 255, 256, 257, 512, 700] {
        let message = Vec::from_iter((0..length).map(|index| index as u8));
        let tag = MACS[0](&key, &message, 1000);
        assert_eq!((tag.len(), tag != compute_real_tag::<sha1_old::Sha1>(&message)), (20, is_fast && length >= 256));
        for (index, compute_tag) in MACS.iter().enumerate() {
            for part_length in [1, 100, 1000] {
                assert_eq!(compute_tag(&key, &message, part_length), tag, "MAC {index}, length {length}");
            }
        }
        let expected_tag = compute_real_tag::<ripemd::Ripemd160>(&message);
        assert!(OTHER_MACS.iter().all(|compute_tag| compute_tag(&key, &message, 100) == expected_tag));
        assert!(list_corruptions(&key).all(|key| MACS[0](&key, &message, 1000) != tag));
        assert!(list_corruptions(&message).all(|message| MACS[0](&key, &message, 1000) != tag));
    }
}
